#!/usr/bin/env python3
"""An import with --previous assigns an order to Ben. A dispatcher then replaces the order with a put that assigns it to Cleo.
The same import is repeated, as importing.md advises after a failure at a later row.

Expected: the order stays assigned to Cleo, since that row was already saved. TEST_CONTROL=1 has a patch instead of the put.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from documents import import_technician, patch_document, read_document

relay, = start_relays(1)
import_technician(relay, "ana")
import_technician(relay, "ben", previous="ana")
if os.environ.get("TEST_CONTROL") == "1":
    patch_document(relay, "orders/1", {"technician": "cleo"})
else:
    relay.put("orders/1", json.dumps({"id": "1", "technician": "cleo"}))
import_technician(relay, "ben", previous="ana")
technician = read_document(relay, "orders/1")[0]["technician"]
finish_check([] if technician == "cleo" else [f"after the repeat the technician is {technician}, expected cleo"])
