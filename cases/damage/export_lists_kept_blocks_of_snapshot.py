#!/usr/bin/env python3
"""A wiped tablet has staged its own writes of the first release, and drop-staged carries them. The relay, which has all history, later sends them
inside a snapshot in which they are superseded. The export of staged writes must then be empty, since its import would overwrite newer values.

TEST_CONTROL=1 leaves out the drop.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

first_binary = build_release("fbfa372")
set_up(first_binary)
relay = Node("relay", "relay", initialize=True, binary=first_binary)
link = Link(relay)
tablet = Node("tablet", peers=[link], binary=first_binary)
wait_for_convergence([relay, tablet])
blocks = [tablet.put(f"orders/{index}", "open")["block"] for index in range(3)]
wait_for_convergence([relay, tablet])
wipe_node(tablet)
stop_node(relay)
relay.binary = tablet.binary = BINARY
relay.start()
relay.set_faults(withhold=blocks[:1], mode="error")
tablet.start()
require(poll_until(lambda: tablet.get_status()["staged_blocks"] >= 2, 60) is not None, "set-up: the tablet has not staged its writes")
link.set_enabled(False)
tablet.call("POST", "/v1/force-ready")
if not os.environ.get("TEST_CONTROL"):
    tablet.call("DELETE", "/v1/staged")
relay.set_faults()
for index in range(3):
    relay.put(f"orders/{index}", "done")
write_overwrites(relay, 48 << 20)
link.set_enabled(True)
tablet.call("POST", "/v1/network-changed")
require(poll_until(lambda: tablet.get_counter("snapshots_installed") and has_converged([relay, tablet]), 60) is not None, "set-up: the tablet has not converged by a snapshot")
if poll_until(lambda: not tablet.send("GET", "/v1/staged")[1], 15) is not None:
    finish_check([])
exported = tablet.send("GET", "/v1/staged")[1]
log_message(describe_node(tablet))
tablet.call("POST", "/v1/import", exported)
wait_for_convergence([relay, tablet])
finish_check([f"the export has {len(exported.splitlines())} merged writes, and after its import the relay has orders/2 = {relay.get('orders/2')[1]!r}, expected 'done'"])
