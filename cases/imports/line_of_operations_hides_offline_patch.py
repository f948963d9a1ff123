#!/usr/bin/env python3
"""An offline technician completes an order, with the status at rank 3. An import of operations then changes only its address.

Expected: the order is completed, since an import hides no edit (modelling.md). TEST_CONTROL=1 passes documents=true.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from documents import *
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"


def import_order(address: str) -> None:
    line = {"key": "orders/1", "value": json.dumps({"status": "assigned", "address": address}, separators=(",", ":"))}
    relay.call("POST", "/v1/import" + "?documents=true" * IS_CONTROL, json.dumps(line).encode())


relay, = start_relays(1)
tablet = Node("tablet", peers=[relay])
import_order("1 Mill Lane")
wait_for_convergence([relay, tablet])
set_sync_mode([tablet], "off")
patch_document(tablet, "orders/1", {"status": "completed"}, status_rank=3)
wait_for_later_clock(tablet, "orders/1")
import_order("2 Mill Lane")
set_sync_mode([tablet], "full")
wait_for_convergence([relay, tablet])
status = read_document(relay, "orders/1")[0]["status"]
finish_check([] if status == "completed" else [f"the status is {status}, expected completed"])
