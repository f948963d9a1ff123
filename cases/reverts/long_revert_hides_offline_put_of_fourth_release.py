#!/usr/bin/env python3
"""An offline tablet of release 2bb644c puts an order during the first of 100 bad puts of another device.
Those are reverted, and the tablet then patches its order.

Expected: the order is the tablet's, as it would be without the bad puts. TEST_CONTROL=1 gives the tablet the current release.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from documents import *
from faults import *

KEY, PUT_COUNT = "orders/1", 100
TABLET_BINARY = BINARY if os.environ.get("TEST_CONTROL") == "1" else build_release("2bb644c")

relay, = start_relays(1)
tablet, office = Node("tablet", peers=[relay], binary=TABLET_BINARY), Node("office", peers=[relay])
relay.put(KEY, json.dumps({"technician": "ana", "status": "assigned"}))
wait_for_convergence([relay, tablet, office])
set_sync_mode([tablet], "off")
for index in range(PUT_COUNT):
    office.put(KEY, json.dumps({"technician": f"nobody {index}", "status": "assigned"}))
    if index == 0:
        tablet.put(KEY, json.dumps({"technician": "cleo", "status": "assigned"}))
wait_for_convergence([relay, office])
run_cli("revert", "--data", relay.data_directory, "--author", office.name, "--since", "2020-01-01T00:00:00Z")
wait_for_later_clock(relay, KEY)
patch_document(tablet, KEY, {"status": "completed"})
set_sync_mode([tablet], "full")
wait_for_convergence([relay, tablet])
technician = read_document(relay, KEY)[0]["technician"]
finish_check([] if technician == "cleo" else [f"after the revert the technician is {technician}, expected cleo"])
