#!/usr/bin/env python3
"""Daily files are imported with --previous. Tuesday's assigns an order to Ben. A dispatcher gives it back to Ana, as Wednesday's file
then has it too, and later to Cleo. Thursday's file assigns it to Ben again.

Expected: one of Ben and Cleo is the value, and the other a conflict. TEST_CONTROL=1 has Dan in Thursday's file.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from documents import import_technician, patch_document, read_document

TECHNICIAN = "dan" if os.environ.get("TEST_CONTROL") == "1" else "ben"

relay, = start_relays(1)
import_technician(relay, "ana")
import_technician(relay, "ben", previous="ana")
patch_document(relay, "orders/1", {"technician": "ana"})
import_technician(relay, "ana", previous="ben")
patch_document(relay, "orders/1", {"technician": "cleo"})
require(read_document(relay, "orders/1") == ({"id": "1", "technician": "cleo"}, 0), "set-up: the order is not with cleo")
import_technician(relay, TECHNICIAN, previous="ana")
order, conflict_count = read_document(relay, "orders/1")
finish_check([] if conflict_count == 1 else [f"the technician is {order['technician']} with {conflict_count} conflicts, expected 1"])
