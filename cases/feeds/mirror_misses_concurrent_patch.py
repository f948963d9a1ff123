#!/usr/bin/env python3
"""A tablet and a relay patch different members of a document concurrently.
A mirror of the change feed that keeps the greatest version, and replaces on an equal one, must end with both patches.
TEST_CONTROL=1 syncs between the two patches.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from documents import *
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))


def read_mirrored_document(node, key):
    """Applies the whole change feed in order, and returns the mirror's value of key without the member _dagkv."""
    status, content, _ = node.send("GET", "/v1/changes?gaps=true")
    require(status == 200, f"set-up: the change feed returned {status}")
    version, value = "", "{}"
    for line in map(json.loads, content.splitlines()):
        for operation in line.get("operations", [line]):
            if operation.get("key") == key and operation["version"] >= version:
                version, value = operation["version"], operation["value"]
    return {name: member for name, member in json.loads(value).items() if name != "_dagkv"}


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
document = read_mirrored_document(relay, key)
finish_check([] if document == expected_document else [f"the mirror has {json.dumps(document)}, expected {json.dumps(expected_document)}"])
