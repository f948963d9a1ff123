#!/usr/bin/env python3
"""A batch whose patch has "rank", the name of the query parameter and the CLI flag, must be refused or ranked.
Observed: 200, and a concurrent "on site" overwrites "completed" without a conflict. TEST_CONTROL=1 spells the field "ranks".
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))


def set_sync_mode(node, mode):
    node.call("PUT", "/v1/sync-mode", json.dumps({"mode": mode}).encode())
    time.sleep(0.3)


def patch_document(node, key, members, query=""):
    node.call("PATCH", f"/v1/documents/{key}{query}", json.dumps(members).encode())
    time.sleep(0.02)


def get_document(node, key):
    """Returns (merged object or None, conflict count)."""
    status, content, headers = node.send("GET", f"/v1/documents/{key}")
    return json.loads(content) if status == 200 else None, int(headers.get("Dagkv-Conflicts", 0))


relay, = start_relays(1)
tablet, key = Node("tablet", peers=[relay]), "orders/1"
patch_document(relay, key, {"status": "open"})
wait_for_convergence([relay, tablet])
set_sync_mode(tablet, "off")
operation = {"key": key, "patch": {"status": "completed"}, "ranks" if IS_CONTROL else "rank": {"status": 3}}
if tablet.send("POST", "/v1/batch", json.dumps({"operations": [operation]}).encode())[0] == 400 and not IS_CONTROL:
    finish_check([])
patch_document(relay, key, {"status": "on site"}, "?rank=status:2")
set_sync_mode(tablet, "full")
wait_for_convergence([relay, tablet])
actual = get_document(relay, key)
finish_check([] if actual[0] == {"status": "completed"} else [f"the batch was accepted, and (document, conflict count) is {actual}"])
