#!/usr/bin/env python3
"""A tablet starts a snapshot over a link of 20 kB/s, from a relay that is 300 small blocks ahead of a fast one. The fast relay receives those blocks after its trial was due.
No writes occur afterwards, so the tablet must converge within 60 s. TEST_CONTROL=1 lets the fast relay catch up before the trial.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))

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
slow_relay.import_chain({"key": f"order/{index}", "value": "done"} for index in range(300))
if IS_CONTROL:
    relay_link.set_enabled(True)
    wait_for_convergence([fast_relay, slow_relay])
slow_link.set_enabled(True)
require(poll_until(lambda: tablet.get_status()["snapshot_bytes"] > 0, 30) is not None, "set-up: the download has not started")
fast_link.set_enabled(True)
poll_until(lambda: "a snapshot is slow" in read_log(tablet), 30)
time.sleep(3)
relay_link.set_enabled(True)
require(poll_until(lambda: has_converged([fast_relay, slow_relay]), 60) is not None, "set-up: the relays have not converged")
elapsed_s = poll_until(lambda: has_converged(nodes), 60)
log_message("convergence:", elapsed_s, "bytes:", slow_link.byte_count, fast_link.byte_count, describe_node(tablet))
finish_check([] if elapsed_s is not None else [f"the tablet has not converged 60 s after the relays, and the fast one has sent it {fast_link.byte_count} bytes"])
