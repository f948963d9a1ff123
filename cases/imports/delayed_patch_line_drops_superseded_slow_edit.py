#!/usr/bin/env python3
"""A patch line of an import is delayed. A tablet whose clock is an hour behind edits that member meanwhile, and the relay then patches another one.
Expected: the line is refused, or the tablet's edit is the value or a conflict. TEST_CONTROL=1 omits the relay's patch.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from clocks import create_clock_launcher
from documents import *
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
KEY = "orders/1"

relay, = start_relays(1)
patch_document(relay, KEY, {"status": "open"})
tablet = Node("tablet", peers=[relay], binary=create_clock_launcher(-3600))
wait_for_convergence([relay, tablet])
time.sleep(0.1)  # The tablet dates its edit 1 ms after the relay's, which must be before the ticket.
ticket = urllib.parse.quote(relay.call("GET", "/v1/ticket")["ticket"])
patch_document(tablet, KEY, {"status": "completed"})
wait_for_convergence([relay, tablet])
if not IS_CONTROL:
    patch_document(relay, KEY, {"note": "urgent"})
status = relay.send("POST", f"/v1/import?ticket={ticket}&grace_period=0s", json.dumps({"key": KEY, "patch": {"status": "assigned"}}).encode() + b"\n")[0]
require(status in (200, 409), f"set-up: the import returned {status}")
result = relay.call("GET", f"/v1/documents/{KEY}?conflicts=true")
finish_check([] if "completed" in json.dumps(result) else [f"the tablet's edit is neither the value nor a conflict in {result}"])
