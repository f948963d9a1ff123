#!/usr/bin/env python3
"""An offline tablet has a bad patch, which 70 bad puts of that key follow. All are reverted, and the tablet then patches another member.
Expected: the reverted edit does not return. TEST_CONTROL=1 has only one put.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from documents import *
from faults import *

KEY, PUT_COUNT = "orders/1", 1 if os.environ.get("TEST_CONTROL") == "1" else 70

relay, = start_relays(1)
tablet, office = Node("tablet", peers=[relay]), Node("office", peers=[relay])
relay.put(KEY, json.dumps({"technician": "ana", "status": "assigned"}))
wait_for_convergence([relay, office])
patch_document(office, KEY, {"technician": "nobody"})
wait_for_convergence([relay, tablet, office])
set_sync_mode([tablet], "off")
for index in range(PUT_COUNT):
    office.put(KEY, json.dumps({"technician": f"nobody {index}", "status": "assigned"}))
wait_for_convergence([relay, office])
run_cli("revert", "--data", relay.data_directory, "--author", office.name, "--since", "2020-01-01T00:00:00Z")
require(read_document(relay, KEY)[0]["technician"] == "ana", "set-up: the revert has not restored the technician")
patch_document(tablet, KEY, {"status": "completed"})
set_sync_mode([tablet], "full")
wait_for_convergence([relay, tablet])
technician = read_document(relay, KEY)[0]["technician"]
finish_check([] if technician == "ana" else [f"after the revert the technician is {technician}, expected ana"])
