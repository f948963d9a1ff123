#!/usr/bin/env python3
"""A tablet has merged a faulty device's patch, and then patches another member offline.
The relay reverts the faulty device.
After the tablet syncs, the revert and its patch must both be visible, or a conflict must be counted.
TEST_CONTROL=1 takes the tablet offline before the faulty patch.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from documents import *
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))

relay, = start_relays(1)
faulty_tablet, tablet, key = Node("faulty-tablet", peers=[relay]), Node("tablet", peers=[relay]), "orders/1"
original_document = {"address": "1 Main St", "status": "assigned"}
relay.put(key, json.dumps(original_document))
wait_for_convergence([relay, faulty_tablet, tablet])
if IS_CONTROL:
    set_sync_mode([tablet], "off")
patch_document(faulty_tablet, key, {"address": "wrong", "status": "cancelled"}, status_rank=4294967295)
wait_for_convergence([relay, faulty_tablet] if IS_CONTROL else [relay, faulty_tablet, tablet])
stop_node(faulty_tablet)
set_sync_mode([tablet], "off")
patch_document(tablet, key, {"eta": "10:30"})
run_cli("revert", "--data", relay.data_directory, "--author", faulty_tablet.name, "--since", "1h")
require(read_document(relay, key)[0] == original_document, "set-up: the revert has not restored the document")
set_sync_mode([tablet], "full")
wait_for_convergence([relay, tablet])
document, conflict_count = read_document(relay, key)
is_correct = document == {**original_document, "eta": "10:30"} or conflict_count > 0
finish_check([] if is_correct else [f"after the revert and a patch of eta, the document is {json.dumps(document)}, with 0 conflicts"])
