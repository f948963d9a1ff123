#!/usr/bin/env python3
"""A faulty device replaces an order, and a tablet takes that offline. The put is reverted, and the office puts the order again.
The tablet completes the order, and returns.

Expected: the reverted put does not return (changes.md). With TEST_CONTROL=1 the office patches the order.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from documents import *
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"

relay, = start_relays(1)
faulty, tablet = Node("faulty", peers=[relay]), Node("tablet", peers=[relay])
relay.put("orders/1", json.dumps({"technician": "ana"}))
wait_for_convergence([relay, faulty, tablet])
faulty.put("orders/1", json.dumps({"technician": "nobody"}))
wait_for_convergence([relay, faulty, tablet])
set_sync_mode([tablet], "off")
run_cli("revert", "--data", relay.data_directory, "--author", faulty.name, "--since", "1h")
if IS_CONTROL:
    patch_document(relay, "orders/1", {"technician": "ben"})
else:
    relay.put("orders/1", json.dumps({"technician": "ben"}))
wait_for_later_clock(relay, "orders/1")
patch_document(tablet, "orders/1", {"status": "completed"})
set_sync_mode([tablet], "full")
wait_for_convergence([relay, tablet])
technician = read_document(relay, "orders/1")[0]["technician"]
finish_check([] if technician == "ben" else [f"the technician is {technician}, expected ben"])
