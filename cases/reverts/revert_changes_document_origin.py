#!/usr/bin/env python3
"""A revert of one device's patch must not stop the patches of other devices from merging.

An order is created with a put, as docs/modelling.md advises. A technician patches it offline to "completed" with rank 3. A faulty device patches it,
and is reverted. The dispatcher patches the priority, and the technician returns.
Expected: both patches merge. Observed: the status is "open", and the next patch removes the technician's version.
TEST_CONTROL=1 creates the order with a patch, so that the restored value names its origin.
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


def revert_author(node, author):
    result = subprocess.run([BINARY, "revert", "--data", node.data_directory, "--author", author, "--since", "1h"], env=ENVIRONMENT, capture_output=True, text=True)
    print(f"revert of {author}: exit code {result.returncode}: {result.stdout}{result.stderr}", end="")


relay, = start_relays(1)
technician, faulty = Node("technician", peers=[relay]), Node("faulty", peers=[relay])
nodes, key, order = [relay, technician, faulty], "orders/1", {"summary": "pump", "status": "open"}
if IS_CONTROL:
    patch_document(relay, key, order)
else:
    relay.put(key, json.dumps(order))
wait_for_convergence(nodes)
set_sync_mode(technician, "off")
patch_document(technician, key, {"status": "completed"}, "?rank=status:3")
patch_document(faulty, key, {"summary": "garbage"})
wait_for_convergence([relay, faulty])
revert_author(relay, "faulty")
patch_document(relay, key, {"priority": "urgent"})
set_sync_mode(technician, "full")
wait_for_convergence(nodes)
failures, expected = [], ({"summary": "pump", "status": "completed", "priority": "urgent"}, 0)
if (actual := get_document(technician, key)) != expected:
    failures.append(f"(document, conflict count) is {actual}, expected {expected}")
patch_document(relay, key, {"priority": "low"})
if b"completed" not in relay.send("GET", f"/v1/versions/{key}")[1]:
    failures.append("after a further patch of priority, no live version has the status 'completed'")
finish_check(failures)
