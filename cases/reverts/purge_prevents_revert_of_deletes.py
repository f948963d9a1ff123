#!/usr/bin/env python3
"""A relay with the whole history must revert a device's deletes, and list the history of a deleted key.

Observed after the purge of the tombstone: the revert restores nothing and advises "a relay with complete history", and the key's history is 404,
although the change feed of the same relay has the value. TEST_CONTROL=1 keeps the default --tombstone-retention, so nothing is purged during the test.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))


def revert_author(node, author):
    result = subprocess.run([BINARY, "revert", "--data", node.data_directory, "--author", author, "--since", "1h"], env=ENVIRONMENT, capture_output=True, text=True)
    print(f"revert of {author}: exit code {result.returncode}: {result.stdout}{result.stderr}", end="")


def wait_for_purge(node, key):
    if not IS_CONTROL:
        require(poll_until(lambda: "ETag" not in node.send("GET", f"/v1/kv/{key}")[2], 90) is not None, f"set-up: {key} was not purged within 90 s")


relay, = start_relays(1, flags=[] if IS_CONTROL else ["--tombstone-retention", "2s"])
faulty = Node("faulty", peers=[relay])
nodes, key = [relay, faulty], "orders/1"
relay.put(key, "signed report")
wait_for_convergence(nodes)
faulty.delete(key)
wait_for_convergence(nodes)
wait_for_purge(relay, key)
require(b"signed report" in relay.send("GET", "/v1/changes")[1], "set-up: the relay lacks the block of the earlier value")
failures = []
if (status := relay.send("GET", f"/v1/history/{key}")[0]) != 200:
    failures.append(f"the history of {key} has status {status}, expected 200")
revert_author(relay, "faulty")
if relay.get(key) != (200, "signed report"):
    failures.append(f"{key} is {relay.get(key)} after the revert, expected (200, 'signed report')")
finish_check(failures)
