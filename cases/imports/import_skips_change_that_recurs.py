#!/usr/bin/env python3
"""Daily files are imported with --previous. Tuesday's assigns an order to Ben. A dispatcher gives it back to Ana, as Wednesday's file
then has it too. Thursday's assigns it to Ben again.

Expected: the order is assigned to Ben, without a conflict. TEST_CONTROL=1 has Cleo in Thursday's file.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from documents import import_technician, patch_document, read_document

TECHNICIAN = "cleo" if os.environ.get("TEST_CONTROL") == "1" else "ben"

relay, = start_relays(1)
import_technician(relay, "ana")
import_technician(relay, "ben", previous="ana")
patch_document(relay, "orders/1", {"technician": "ana"})
import_technician(relay, "ana", previous="ben")
require(read_document(relay, "orders/1") == ({"id": "1", "technician": "ana"}, 0), "set-up: the order is not back with ana")
import_technician(relay, TECHNICIAN, previous="ana")
order, conflict_count = read_document(relay, "orders/1")
is_correct = (order["technician"], conflict_count) == (TECHNICIAN, 0)
finish_check([] if is_correct else [f"the order is {order} with {conflict_count} conflicts, expected the technician {TECHNICIAN} and none"])
