#!/usr/bin/env python3
"""A tablet has joined by layers, and the only relay is restored from a backup that precedes the orders. One bit flips in the index row that lists the tablet's layer files.
The entries of all keys, the layer file and the copy of its model in partial/models are intact.

Expected: within 60 s the relay has every order (operations.md, "An index with the last copy"). TEST_CONTROL=1 removes the smallest table of the index instead.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL, KEY_COUNT = os.environ.get("TEST_CONTROL") == "1", 5000


def scan_values(node) -> dict[str, str]:
    status, content, _ = node.send("GET", "/v1/kv?prefix=order/")
    return {row["key"]: row.get("value") for row in map(json.loads, content.splitlines())} if status == 200 else {}


def flip_bit_of_text(paths: list[str], text: bytes) -> bool:
    for path in paths:
        with open(path, "r+b") as file:
            if (offset := file.read().find(text)) >= 0:
                return os.pwrite(file.fileno(), bytes([text[0] ^ 1]), offset) == 1
    return False


relay, = start_relays(1)
with open(f"{WORK_DIRECTORY}/backup.tar", "wb") as backup:
    backup.write(relay.send("GET", "/v1/backup")[1])
relay.import_chain(generate_orders(6 * KEY_COUNT, 1, KEY_COUNT))
wait_for_layers(relay)
expected_values = scan_values(relay)
tablet = Node("tablet", peers=[relay])
wait_for_convergence([relay, tablet])
stop_node(tablet)
wipe_node(relay)
run_cli("restore", "--data", relay.data_directory, f"{WORK_DIRECTORY}/backup.tar")
require(list_store_files(tablet, "layers"), "set-up: the tablet has no layer file")

layer_name, table_paths = os.path.basename(max(list_store_files(tablet, "layers"), key=os.path.getsize)), glob.glob(f"{tablet.data_directory}/index/*.sst")
if IS_CONTROL:
    os.remove(min(table_paths, key=os.path.getsize))
else:
    require(any(flip_bit_of_text(table_paths, layer_name[start:start + 12].encode()) for start in range(0, 48, 12)), "set-up: no table has the name of the layer file")
tablet.start()
relay.start()
poll_until(lambda: scan_values(relay) == expected_values, 60, 1)
for node in (relay, tablet):
    log_message(describe_node(node))
value_count = len(scan_values(relay))
finish_check([] if scan_values(relay) == expected_values else [f"the relay has {value_count} of {KEY_COUNT} orders, and the tablet has {len(list_store_files(tablet, 'layers'))} layer files"])
