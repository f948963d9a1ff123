#!/usr/bin/env python3
"""A relay that keeps all history has joined by a snapshot, and fetches the missing blocks while an operator repeats `dagkv revert` until it succeeds.
The run that exits with 0 must have restored the orders.

TEST_CONTROL=1 starts the reverts after the relay has fetched the blocks.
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


archive, = start_relays(1)
depot = Node("depot", "relay", peers=[archive], flags=["--retention-bytes", str(8 << 20)])
faulty = Node("faulty", peers=[archive])
for node, value in ((archive, "original"), (faulty, "garbage")):
    for key in KEYS:
        node.put(key, value)
    wait_for_convergence([archive, depot, faulty])
stop_node(faulty)
write_overwrites(archive, 48 << 20)
require(poll_until(lambda: depot.get_status().get("pruned_blocks", 0) > 50, 60) is not None, f"set-up: no prune: {describe_node(depot)}")
archive_link = Link(archive)
archive_link.set_enabled(False)
relay = Node("new-relay", "relay", peers=[depot, archive_link])
wait_for_convergence([archive, depot, relay])
# These blocks follow the hole, so a revert reads them after it has passed the hole.
relay.import_chain({"key": f"readings/{index}", "value": "1"} for index in range(400000))
require(relay.get_status()["history_incomplete"], "set-up: the new relay has no hole")
require(run_revert(relay).stdout.count("pruned") == len(KEYS), "set-up: the first revert did not report each key as pruned")
archive_link.set_enabled(True)
if IS_CONTROL:
    require(poll_until(lambda: not relay.get_status().get("history_incomplete"), 120) is not None, "set-up: the hole was not filled")
deadline = time.monotonic() + 120
while (result := run_revert(relay)).returncode != 0:
    require(time.monotonic() < deadline, f"set-up: no revert succeeded: {result.stderr!r}")
garbage_count = sum(relay.get(key)[1] != "original" for key in KEYS)
finish_check([f"dagkv revert exited with 0 and printed {result.stderr.strip()!r}, but {garbage_count} orders keep the faulty value"] if garbage_count else [])
