#!/usr/bin/env python3
"""A wiped tablet must not return a value older than one that it has acknowledged with ?wait=relay. Takes 5.5 minutes."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
relays = start_relays(3, discovery=True)
tablet = Node("tablet", peers=relays, discovery=True)
wait_until(lambda: tablet.get_status()["state"] == "ready", 30, "tablet ready")
tablet.put("order", "old")
wait_for_convergence([*relays, tablet])
time.sleep(8)
relays[0].kill(), relays[1].kill()
tablet.call("PUT", "/v1/kv/order?wait=relay&timeout=30", b"new")
log_message("read before the wipe:", tablet.get("order"))
relays[2].kill()
wipe_node(tablet)
relays[0].start(), relays[1].start(), tablet.start()
elapsed_s = poll_until(lambda: tablet.get("order")[0] != 503, 340, 1)
log_message("served after", elapsed_s, "s:", tablet.get("order"), describe_node(tablet))
finish_check([f"read {tablet.get('order')} after {elapsed_s:.0f} s, expected 'new' or 503"] if tablet.get("order")[1] == "old" else [])
