#!/usr/bin/env python3
"""A tablet on a fast link must converge with its relay within 60 s, while the relay takes another tablet's state at 5 Mbit/s.

Both tablets have caught up by snapshot at depots that were cut off, so the relay needs the state of each. The first has 64 MB of new values and
a cellular uplink. The second has 4 new keys and an unlimited link, and connects a few seconds later.
Expected: the second tablet's write is on the relay within 60 s. TEST_CONTROL=1 keeps the first tablet offline.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
MAX_DELAY_S = 60


class Uplink(Link):
    """Limits the upstream rate instead of the downstream rate."""

    def _forward(self, source, sink, downstream):
        super()._forward(source, sink, not downstream)


def prepare_tablet(name, rate_bytes_per_s, written_bytes, key_count):
    depot_link, link = Link(relay), Uplink(relay, rate_bytes_per_s)
    depot_relay = Node("depot-of-" + name, "relay", peers=[depot_link])
    site_link = Link(depot_relay)
    tablet = Node(name, peers=[link, site_link])
    wait_for_convergence([relay, depot_relay, tablet])
    for each_link in (depot_link, link, site_link):
        each_link.set_enabled(False)
    write_overwrites(depot_relay, written_bytes, value_bytes=256 << 10, key_count=key_count, prefix=name + "/")
    site_link.set_enabled(True)
    tablet.call("POST", "/v1/network-changed")
    wait_for_convergence([depot_relay, tablet])
    require(tablet.get_counter("snapshots_installed") == 1, f"set-up: {name} has taken no snapshot")
    site_link.set_enabled(False)
    tablet.put("from/" + name, "done")
    return tablet, link


relay, = start_relays(1)
cellular_tablet, cellular_link = prepare_tablet("cellular-tablet", 625_000, 128 << 20, 256)
fast_tablet, fast_link = prepare_tablet("fast-tablet", None, 24 << 20, 4)
if not IS_CONTROL:
    cellular_link.set_enabled(True)
    cellular_tablet.call("POST", "/v1/network-changed")
    require(poll_until(lambda: cellular_link.byte_count > 1_000_000, 60) is not None, "set-up: the cellular tablet uploads nothing")
fast_link.set_enabled(True)
fast_tablet.call("POST", "/v1/network-changed")
require(poll_until(lambda: fast_tablet.get_status()["health"]["code"] not in ("offline", "reconnecting"), 30) is not None, "set-up: the fast tablet does not connect")
delay_s = poll_until(lambda: relay.get("from/fast-tablet")[0] == 200, MAX_DELAY_S + 15)
log_message(describe_node(relay))
require(delay_s is not None, f"the relay lacks the fast tablet's write after {MAX_DELAY_S + 15} s, expected at most {MAX_DELAY_S} s; "
                             f"the cellular tablet has uploaded {cellular_link.byte_count} bytes, and the fast one {fast_link.byte_count}")
require(delay_s <= MAX_DELAY_S, f"the fast tablet's write has taken {delay_s:.1f} s to the relay, expected at most {MAX_DELAY_S} s")
print(f"the fast tablet's write has taken {delay_s:.1f} s to the relay")
