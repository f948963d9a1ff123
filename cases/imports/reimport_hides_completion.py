#!/usr/bin/env python3
"""An offline tablet completes an imported order, and the relay imports the unchanged row again.
The import may skip or refuse the row.
After a sync, and after a patch of another member, the completion must be visible, or count as a conflict.
TEST_CONTROL=1 omits the second import.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from documents import *
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))


def import_row(node, row):
    """Returns the exit code of `dagkv import`."""
    return subprocess.run([BINARY, "import", "--data", node.data_directory], input=json.dumps(row) + "\n", env=ENVIRONMENT, capture_output=True, text=True, timeout=30).returncode


def check_completion(node, key, step):
    document, conflict_count = read_document(node, key)
    is_correct = document["status"] == "completed" or conflict_count > 0
    return [] if is_correct else [f"the completion is hidden after {step}: the document is {json.dumps(document)}, with 0 conflicts"]


relay, = start_relays(1)
tablet, key = Node("tablet", peers=[relay]), "orders/1"
row = {"key": key, "value": json.dumps({"status": "assigned", "priority": "low"}, separators=(",", ":"))}
require(import_row(relay, row) == 0, "set-up: the first import failed")
wait_for_convergence([relay, tablet])
set_sync_mode([tablet], "off")
patch_document(tablet, key, {"status": "completed"}, status_rank=3)
time.sleep(0.1)
if not IS_CONTROL:
    log_message(f"the second import exited with {import_row(relay, row)}")
set_sync_mode([tablet], "full")
wait_for_convergence([relay, tablet])
failures = check_completion(relay, key, "the sync")
patch_document(relay, key, {"priority": "urgent"})
finish_check(failures + check_completion(relay, key, "a patch of priority"))
