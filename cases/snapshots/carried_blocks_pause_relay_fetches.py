#!/usr/bin/env python3
"""A tablet on a slow uplink must not keep a relay from receiving the writes of other tablets.

The author catches up by snapshot, and makes 4 MB of edits to two keys offline. At the site, the slow tablet takes the author's state, and the two part.
The slow tablet then reaches the relay at 10 kB/s, and the relay takes its state. Meanwhile a tablet on a fast link writes once a second.
Expected: each of those writes is on the relay within 60 s. TEST_CONTROL=1 does not limit the slow tablet's uplink.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
UPLINK_BYTES_PER_S, MAX_DELAY_S = 10_000, 60


class Uplink(Link):
    """Limits the upstream rate instead of the downstream rate."""

    def _forward(self, source, sink, downstream):
        super()._forward(source, sink, not downstream)


def enable_link(link, node):
    link.set_enabled(True)
    node.call("POST", "/v1/network-changed")


relay, = start_relays(1)
author_link, slow_link = Link(relay), Uplink(relay)
author = Node("author", peers=[author_link])
site_link = Link(author, rate_bytes_per_s=400_000)
site_link.set_enabled(False)
slow_tablet, fast_tablet = Node("slow-tablet", peers=[slow_link, site_link]), Node("fast-tablet", peers=[relay])
wait_for_convergence([relay, author, slow_tablet, fast_tablet])
author_link.set_enabled(False)
slow_link.set_enabled(False)
write_overwrites(relay, 24 << 20, key_count=1)
relay.put("churn/000000", "final")
enable_link(author_link, author)
wait_for_convergence([relay, author])
require(author.get_counter("snapshots_installed") == 1, "set-up: the author has taken no snapshot")
author_link.set_enabled(False)
write_overwrites(author, 4 << 20, value_bytes=4096, key_count=2, prefix="report/")
enable_link(site_link, slow_tablet)
require(poll_until(lambda: slow_tablet.send("GET", "/v1/kv/report/000000")[0] == 200, 40, 0.02) is not None, "set-up: the slow tablet lacks the author's state")
site_link.set_enabled(False)

slow_link.rate = None if IS_CONTROL else UPLINK_BYTES_PER_S
enable_link(slow_link, slow_tablet)
max_delay_s = 0
for index in range(100):
    key = f"order/{index}"
    fast_tablet.put(key, "done")
    delay_s = poll_until(lambda: relay.get(key)[0] == 200, MAX_DELAY_S + 5, 0.05)
    if delay_s is None:
        log_message(describe_node(relay))
        log_message(describe_node(fast_tablet))
        sys.exit(f"the relay lacks a write of the fast tablet after {MAX_DELAY_S + 5} s, expected at most {MAX_DELAY_S} s; "
                 f"the slow tablet has uploaded {slow_link.byte_count} bytes")
    max_delay_s = max(max_delay_s, delay_s)
    if relay.send("GET", "/v1/kv/report/000000")[0] == 200:
        break
    time.sleep(1)
require(max_delay_s <= MAX_DELAY_S, f"a write of the fast tablet has taken {max_delay_s:.1f} s to the relay, expected at most {MAX_DELAY_S} s")
require(relay.get_counter("snapshots_installed") > 0 or index == 99, "set-up: the relay has taken no snapshot")
print(f"the slowest write of the fast tablet has taken {max_delay_s:.1f} s to the relay")
