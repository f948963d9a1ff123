#!/usr/bin/env python3
"""A tablet has joined by layers, and has the last copy of the dataset. It loses the smallest table of its index, which has no order, so it retires its store.
The operator follows "An index with the last copy" in operations.md, and moves the entries that it names into a new data directory.
The node must then have every order, since none of them is damaged.

TEST_CONTROL=1 lets the tablet join by key ranges instead of layers.
"""
import os, re, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL, KEY_COUNT = os.environ.get("TEST_CONTROL") == "1", 5000
MANUAL_PATH = os.path.join(os.path.dirname(__file__), "..", "..", "docs", "operations.md")


def scan_values(node) -> dict[str, str]:
    status, content, _ = node.send("GET", "/v1/kv?prefix=order/")
    return {row["key"]: row.get("value") for row in map(json.loads, content.splitlines())} if status == 200 else {}


def list_moves() -> dict[str, str]:
    """Returns the new name of each entry that the procedure moves. It includes layers/ once the manual names that."""
    with open(MANUAL_PATH) as manual:
        procedure = re.search(r"A pruned node without any peer.*?\n\n", manual.read(), re.DOTALL)
    return {"index": "index.retained-1", "log": "orphans", **({"layers": "layers"} if procedure and "`layers" in procedure[0] else {})}


relay, = start_relays(1, flags=["--snapshot-min-bytes", "100000"] if IS_CONTROL else [])
relay.import_chain(generate_orders(800 * 5 if IS_CONTROL else 6 * KEY_COUNT, 1, 800 if IS_CONTROL else KEY_COUNT))
IS_CONTROL or wait_for_layers(relay)
expected_values = scan_values(relay)
tablet = Node("tablet", peers=[relay])
wait_for_convergence([relay, tablet])
require(tablet.get_status()["pruned_blocks"] > 0 and bool(list_store_files(tablet, "layers")) != IS_CONTROL, f"set-up: the tablet has joined in another way: {describe_node(tablet)}")
stop_node(tablet)
wipe_node(relay)

os.remove(min(glob.glob(f"{tablet.data_directory}/index/*.sst"), key=os.path.getsize))
tablet.start()
require(has_retired_index(tablet), f"set-up: the tablet has not retired its store: {describe_node(tablet)}")
stop_node(tablet)

run_cli("init", "--data", relay.data_directory, "--credentials", relay.credentials)
for name, new_name in list_moves().items():
    shutil.move(f"{tablet.data_directory}/{name}", f"{relay.data_directory}/{new_name}")
relay.start()
wait_until(lambda: relay.get_status()["state"] == "ready", 30, "the new node's readiness")
log_message("drop-staged:", run_cli("drop-staged", "--data", relay.data_directory).strip())
poll_until(lambda: scan_values(relay) == expected_values, 15)
values = scan_values(relay)
log_message(describe_node(relay), "has_retained_index:", os.path.exists(f"{relay.data_directory}/index.retained-1"))
finish_check([] if values == expected_values else [f"the rescued node has {len(values)} values, expected {len(expected_values)}"])
