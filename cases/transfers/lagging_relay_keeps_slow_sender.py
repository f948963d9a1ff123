#!/usr/bin/env python3
"""A tablet starts a snapshot over a link of 20 kB/s, from a cut-off relay that has 300 small blocks more than the other relay.
That other relay then becomes reachable without a rate limit. No writes occur, so the tablet must converge within 60 s.

TEST_CONTROL=1 omits those blocks.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

fast_relay, = start_relays(1)
relay_link = Link(fast_relay)
slow_relay = Node("depot", "relay", peers=[relay_link])
slow_link, fast_link = Link(slow_relay, rate_bytes_per_s=20_000), Link(fast_relay)
tablet = Node("tablet", peers=[slow_link, fast_link])
nodes = [fast_relay, slow_relay, tablet]
wait_for_convergence(nodes)
slow_link.set_enabled(False)
fast_link.set_enabled(False)
write_overwrites(fast_relay, 32 << 20, value_bytes=16 << 10, key_count=512)
wait_for_convergence([fast_relay, slow_relay])
relay_link.set_enabled(False)
if not os.environ.get("TEST_CONTROL"):
    for index in range(300):
        slow_relay.put(f"order/{index}", "done")
slow_link.set_enabled(True)
require(poll_until(lambda: tablet.get_status()["snapshot_bytes"] > 0, 30) is not None, "set-up: the download has not started")
fast_link.set_enabled(True)
elapsed_s = poll_until(lambda: has_converged(nodes), 90)
log_message("convergence:", elapsed_s, "bytes:", slow_link.byte_count, fast_link.byte_count, describe_node(tablet))
finish_check([f"convergence took {'over 90' if elapsed_s is None else round(elapsed_s)} s, expected at most 60 s"] if elapsed_s is None or elapsed_s > 60 else [])
