#!/usr/bin/env python3
"""Tablets with two relays each make a write and stop at once, while their source relay is briefly paused. Both relays must list them as disconnected.

Observed: the standby lists a tablet as connected and current for good. TEST_CONTROL=1 leaves out the write.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))


def list_tablets(relay):
    devices = map(json.loads, relay.send("GET", "/v1/fleet")[1].splitlines())
    return {device["name"]: device for device in devices if device["role"] == "tablet"}


relays = start_relays(2)
tablets = [Node(f"tablet-{index}", peers=relays) for index in range(12)]
wait_for_convergence([*relays, *tablets])
time.sleep(6)
for tablet in tablets:
    source = next(relay for relay in relays if relay.name == list_tablets(relays[0])[tablet.name]["relay"])
    source.process.send_signal(signal.SIGSTOP)  # It makes the race likelier; plain use has it too.
    if not IS_CONTROL:
        tablet.put(f"orders/{tablet.name}", "done")
    time.sleep(0.2)
    stop_node(tablet)
    time.sleep(0.1)
    source.process.send_signal(signal.SIGCONT)
    time.sleep(2.3)
time.sleep(35)
views = [list_tablets(relay) for relay in relays]
stale_names = [tablet.name for tablet in tablets if any(view[tablet.name]["is_connected"] for view in views)]
for name in stale_names:
    log_message(name, [(view[name]["condition"], view[name]["relay"], view[name]["unreplicated_blocks"]) for view in views])
finish_check([f"a relay lists {len(stale_names)} of {len(tablets)} tablets as connected, 35 s after they stopped"] if stale_names else [])
