#!/usr/bin/env python3
"""A tablet and a relay patch different members of a document concurrently.
The output of `dagkv export`, imported into an empty dataset, must give a document with both patches.
TEST_CONTROL=1 syncs between the two patches.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from documents import *
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))

relay, = start_relays(1)
tablet, key = Node("tablet", peers=[relay]), "orders/1"
relay.put(key, json.dumps({"status": "assigned", "priority": "low"}))
wait_for_convergence([relay, tablet])
set_sync_mode([tablet], "full" if IS_CONTROL else "off")
patch_document(tablet, key, {"status": "completed"})
if IS_CONTROL:
    wait_for_convergence([relay, tablet])
time.sleep(0.1)
patch_document(relay, key, {"priority": "urgent"})
set_sync_mode([tablet], "full")
wait_for_convergence([relay, tablet])
expected_document = {"status": "completed", "priority": "urgent"}
require(relay.call("GET", f"/v1/documents/{key}") == expected_document, "set-up: the two patches have not merged")
export_path, empty_relay = f"{WORK_DIRECTORY}/export.jsonl", Node("empty-relay", "relay", initialize=True)
wait_for_convergence([empty_relay])
run_cli("export", export_path, "--data", relay.data_directory)
run_cli("import", export_path, "--data", empty_relay.data_directory)
document = empty_relay.call("GET", f"/v1/documents/{key}")
finish_check([] if document == expected_document else [f"the export has {json.dumps(document)}, expected {json.dumps(expected_document)}"])
