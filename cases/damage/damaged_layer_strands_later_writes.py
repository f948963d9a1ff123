#!/usr/bin/env python3
"""A tablet has caught up by layers. The only relay is restored from an earlier backup, so the tablet has the last copy of the orders.
One bit flips in its layer file. The tablet then completes another order.

Expected: the relay gets that write and the intact orders, as it does after damage to a pruned index. One page of the layer may be lost.
TEST_CONTROL=1 flips no bit.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
KEY_COUNT, MAX_LOST_KEY_COUNT = 5000, 500


def count_keys(node) -> int:
    status, content, _ = node.send("GET", "/v1/kv")
    return len(content.splitlines()) if status == 200 else 0


relay, backup_path = start_relays(1)[0], f"{WORK_DIRECTORY}/backup.tar"
run_cli("backup", "--data", relay.data_directory, backup_path)
relay.import_chain(generate_orders(6 * KEY_COUNT, 1, KEY_COUNT))
wait_for_layers(relay)
tablet = Node("tablet", peers=[relay])
wait_for_convergence([relay, tablet])
require(list_store_files(tablet, "layers"), "set-up: the tablet has no layer file")
stop_node(tablet)
wipe_node(relay)
run_cli("restore", "--data", relay.data_directory, backup_path)
relay.start()
run_cli("force-ready", "--data", relay.data_directory)
if not IS_CONTROL:
    path = max(list_store_files(tablet, "layers"), key=os.path.getsize)
    with open(path, "r+b") as layer:
        offset = os.path.getsize(path) // 2
        os.pwrite(layer.fileno(), bytes([os.pread(layer.fileno(), 1, offset)[0] ^ 1]), offset)
tablet.start()
tablet.put("completed", "1")
poll_until(lambda: relay.get("completed")[0] == 200 and count_keys(relay) >= KEY_COUNT - MAX_LOST_KEY_COUNT, 90, 1)
print(describe_node(relay), describe_node(tablet), sep="\n")
status, key_count = relay.get("completed")[0], count_keys(relay)
is_delivered = status == 200 and key_count >= KEY_COUNT - MAX_LOST_KEY_COUNT
finish_check([] if is_delivered else [f"the relay answers {status} for the tablet's write and has {key_count} keys, expected 200 and about {KEY_COUNT}"])
