#!/usr/bin/env python3
"""A revert must restore the value that the selected write superseded.

A technician edits an order offline. The depot deletes the order, and the tombstone is purged. The technician returns, and the edit becomes the value
everywhere, as documented. A faulty device overwrites it, and the operator reverts that device.
Expected: the technician's value. Observed: the revert deletes the key and exits with 0.
TEST_CONTROL=1 makes the offline edit after the delete, so that its version is greater than the tombstone.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))


def set_sync_mode(node, mode):
    node.call("PUT", "/v1/sync-mode", json.dumps({"mode": mode}).encode())
    time.sleep(0.3)


def revert_author(node, author):
    result = subprocess.run([BINARY, "revert", "--data", node.data_directory, "--author", author, "--since", "1h"], env=ENVIRONMENT, capture_output=True, text=True)
    print(f"revert of {author}: exit code {result.returncode}: {result.stdout}{result.stderr}", end="")


relay, = start_relays(1, flags=["--tombstone-retention", "2s"])
technician, faulty = Node("technician", peers=[relay]), Node("faulty", peers=[relay])
nodes, key = [relay, technician, faulty], "orders/1"
relay.put(key, "open")
wait_for_convergence(nodes)
set_sync_mode(technician, "off")
if not IS_CONTROL:
    technician.put(key, "report")
time.sleep(0.05)
relay.delete(key)
require(poll_until(lambda: "ETag" not in relay.send("GET", f"/v1/kv/{key}")[2], 90) is not None, f"set-up: {key} was not purged within 90 s")
if IS_CONTROL:
    technician.put(key, "report")
set_sync_mode(technician, "full")
wait_for_convergence(nodes)
require(all(node.get(key) == (200, "report") for node in nodes), "set-up: the offline edit is not the value")
faulty.put(key, "garbage")
wait_for_convergence(nodes)
revert_author(relay, "faulty")
wait_for_convergence(nodes)
finish_check([f"{node.name}: {key} is {node.get(key)} after the revert, expected (200, 'report')" for node in nodes if node.get(key) != (200, "report")])
