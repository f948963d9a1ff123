#!/usr/bin/env python3
"""A faulty tablet deletes 20 orders. A relay prunes those blocks, and then merges and stores the purge of their tombstones.
`dagkv revert` on that relay must report the orders as `pruned` and exit with 1, as it does before the purge. It must not succeed with no key.

TEST_CONTROL=1 keeps the tombstones.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
KEYS = [f"orders/{index}" for index in range(20)]


def run_revert(node: Node) -> subprocess.CompletedProcess:
    command = [BINARY, "revert", "--data", node.data_directory, "--author", "faulty", "--since", "1h"]
    return subprocess.run(command, env=ENVIRONMENT, capture_output=True, text=True, timeout=120)


flags = [] if IS_CONTROL else ["--tombstone-retention", "20s"]
archive, = start_relays(1, flags=flags)
depot = Node("depot", "relay", peers=[archive], flags=[*flags, "--retention-bytes", str(8 << 20)])
faulty = Node("faulty", peers=[archive])
for key in KEYS:
    archive.put(key, "original")
wait_for_convergence([archive, depot, faulty])
for key in KEYS:
    faulty.delete(key)
wait_for_convergence([archive, depot, faulty])
write_overwrites(archive, 48 << 20)
require(poll_until(lambda: depot.get_status().get("pruned_blocks", 0) > 50, 60) is not None, "set-up: the depot did not prune")
if not IS_CONTROL:
    require(poll_until(lambda: all("ETag" not in depot.send("GET", f"/v1/kv/{key}")[2] for key in KEYS), 120) is not None, "set-up: no purge")
result = run_revert(depot)
restored_count = run_revert(archive).stdout.count("restored")
require(restored_count == len(KEYS), f"set-up: the relay with all history restored {restored_count} orders")
finish_check([] if result.returncode else [f"dagkv revert exited with 0 and printed {result.stderr.strip()!r}, but left {restored_count} orders deleted"])
