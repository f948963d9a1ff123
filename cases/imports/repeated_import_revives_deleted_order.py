#!/usr/bin/env python3
"""An import with --previous reassigns an order, and the office deletes the order. The same import is repeated.

Expected: the order stays deleted, as any other edit that follows an import stays (importing.md). With TEST_CONTROL=1 the office puts the order.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from documents import *
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"

relay, = start_relays(1)
import_technician(relay, "ana")
import_technician(relay, "ben", previous="ana")
if IS_CONTROL:
    relay.put("orders/1", json.dumps({"id": "1", "technician": "cleo"}))
else:
    relay.delete("orders/1")
expected = relay.get("orders/1")
import_technician(relay, "ben", previous="ana")
status, value = relay.get("orders/1")
finish_check([] if status == expected[0] and "ben" not in (value or "") else [f"after the repeat the order is {value}, expected {expected[1]}"])
