#!/usr/bin/env python3
"""An offline tablet completes an order, with rank 3.
The relay concurrently reassigns it, and resets its status with rank 11.
The completion must be visible, or count as a conflict.
TEST_CONTROL=1 reassigns the order without a patch of its status.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from documents import *
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))

relay, = start_relays(1)
tablet, key = Node("tablet", peers=[relay]), "orders/1"
relay.put(key, json.dumps({"status": "assigned", "assignment": "ana"}))
wait_for_convergence([relay, tablet])
patch_document(tablet, key, {"status": "on site"}, status_rank=2)
wait_for_convergence([relay, tablet])
set_sync_mode([tablet], "off")
patch_document(tablet, key, {"status": "completed"}, status_rank=3)
if IS_CONTROL:
    patch_document(relay, key, {"assignment": "ben"})
else:
    patch_document(relay, key, {"assignment": "ben", "status": "assigned", "reopenings": 1}, status_rank=11)
set_sync_mode([tablet], "full")
wait_for_convergence([relay, tablet])
document, conflict_count = read_document(relay, key)
is_correct = document["status"] == "completed" or conflict_count > 0
finish_check([] if is_correct else [f"the completion is hidden: the document is {json.dumps(document)}, with 0 conflicts"])
