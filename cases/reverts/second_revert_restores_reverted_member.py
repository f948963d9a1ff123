#!/usr/bin/env python3
"""A revert must give the value that would win without the selected writes, and so must not undo an earlier revert.

Two devices have a faulty app. faulty-1 patches an order. faulty-2 receives that, and patches the order offline. The operator reverts faulty-1.
faulty-2 returns, and is reverted too. Both reverts report "restored".
Expected: the original order. Observed: the second revert writes the member of faulty-1 again. TEST_CONTROL=1 takes faulty-2 offline before the first patch.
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
first, second = Node("faulty-1", peers=[relay]), Node("faulty-2", peers=[relay])
nodes, key, order = [relay, first, second], "orders/1", {"summary": "pump", "status": "open"}
patch_document(relay, key, order)
wait_for_convergence(nodes)
if IS_CONTROL:
    set_sync_mode(second, "off")
patch_document(first, key, {"summary": "garbage-1"})
wait_for_convergence([relay, first] if IS_CONTROL else nodes)
set_sync_mode(second, "off")
patch_document(second, key, {"status": "garbage-2"})
revert_author(relay, "faulty-1")
require(get_document(relay, key) == (order, 0), "set-up: the first revert did not restore the order")
set_sync_mode(second, "full")
wait_for_convergence(nodes)
revert_author(relay, "faulty-2")
revert_author(relay, "faulty-1")
actual = get_document(relay, key)[0]
finish_check([] if actual == order else [f"the document is {actual} after both reverts, expected {order}"])
