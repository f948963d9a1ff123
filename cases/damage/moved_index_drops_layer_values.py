#!/usr/bin/env python3
"""A tablet has caught up by layers. The only relay loses its disk, and the tablet's store no longer opens. The operator moves the retired
index and log into a new dataset and runs drop-staged, as "An index with the last copy" in docs/operations.md says.

Expected: the new dataset has every order, since each value is intact. The test also moves layers/, in case the runbook comes to name it.
TEST_CONTROL=1 turns the layers off, so that the tablet's pruned values are in its index.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
KEY_COUNT = 5000


def count_keys(node) -> int:
    status, content, _ = node.send("GET", "/v1/kv")
    return len(content.splitlines()) if status == 200 else 0


relay = start_relays(1)[0]
relay.import_chain(generate_orders(6 * KEY_COUNT, 1, KEY_COUNT))
wait_for_layers(relay)
tablet = Node("tablet", peers=[relay], flags=["--snapshot-min-bytes", "-1", "--retention-age", "4s"] if IS_CONTROL else [])
wait_for_convergence([relay, tablet])
if IS_CONTROL:
    wait_until(lambda: sum(map(os.path.getsize, list_store_files(tablet, "log"))) < 100_000, 60, "set-up: the removal of the tablet's log")
require(IS_CONTROL or list_store_files(tablet, "layers"), "set-up: the tablet has no layer file")
stop_node(tablet)
wipe_node(relay)
for name in ("CATALOG", "CATALOG.copy"):
    with open(f"{tablet.data_directory}/index/{name}", "r+b") as catalog:
        os.pwrite(catalog.fileno(), bytes([os.pread(catalog.fileno(), 1, 20)[0] ^ 1]), 20)
tablet.flags = []
tablet.start()
require(has_retired_index(tablet), "set-up: the tablet has not retired its store")
stop_node(tablet)

damaged_directory = shutil.move(tablet.data_directory, f"{WORK_DIRECTORY}/damaged")
run_cli("init", "--data", tablet.data_directory, "--credentials", tablet.credentials)
for source, destination in (("index", "index.retained-1"), ("log", "orphans"), ("layers", "layers")):
    if os.path.exists(f"{damaged_directory}/{source}"):
        shutil.rmtree(f"{tablet.data_directory}/{destination}", ignore_errors=True)
        shutil.move(f"{damaged_directory}/{source}", f"{tablet.data_directory}/{destination}")
tablet.start()
run_cli("drop-staged", "--data", tablet.data_directory)
poll_until(lambda: count_keys(tablet) == KEY_COUNT, 15)
print(describe_node(tablet), sorted(os.listdir(tablet.data_directory)), list_store_files(tablet, "layers"))
finish_check([] if count_keys(tablet) == KEY_COUNT else [f"the new dataset has {count_keys(tablet)} keys, expected {KEY_COUNT}"])
