#!/usr/bin/env python3
"""A relay's first layer has 5,000 orders. 100 of them are deleted and purged, and a tablet then joins by that layer and the next, which it later collects.
The relay is restored from a backup that precedes the orders, and the tablet loses the index table with their entries, so it rebuilds its store from the first layer file.

Expected: the relay gets the 4,900 live orders, and no deleted one (guarantees.md, "Deletes and purges"). TEST_CONTROL=1 removes the smallest table instead.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL, KEY_COUNT, BACKUP_PATH = os.environ.get("TEST_CONTROL") == "1", 5000, f"{WORK_DIRECTORY}/backup.tar"


def scan_keys(node: Node) -> set[str]:
    status, content, _ = node.send("GET", "/v1/kv?prefix=order/")
    return {json.loads(line)["key"] for line in content.splitlines()} if status == 200 else set()


def write_cut() -> None:
    relay.import_chain({"key": "counter", "value": str(index)} for index in range(4200))
    wait_for_layers(relay)


relay, = start_relays(1, flags=["--tombstone-retention", "4s"])
with open(BACKUP_PATH, "wb") as backup:
    backup.write(relay.send("GET", "/v1/backup")[1])
relay.call("POST", "/v1/import", "".join(json.dumps(order) + "\n" for order in generate_orders(KEY_COUNT, 1)).encode())
write_cut()
deleted_keys = sorted(scan_keys(relay))[::50]
for key in deleted_keys:
    relay.delete(key)
wait_until(lambda: relay.send("GET", f"/v1/versions/{deleted_keys[-1]}")[0] == 404, 90, "set-up: the purge of the tombstones")
time.sleep(12)  # A relay collects the markers after one more retention, which nothing shows.
write_cut()
expected_keys = scan_keys(relay)
tablet = Node("tablet", peers=[relay])
wait_for_convergence([relay, tablet])
require(len(list_store_files(tablet, "layers")) == 2, "set-up: the tablet has not joined by two layers")
entry_table_path = max(glob.glob(f"{tablet.data_directory}/index/*.sst"), key=os.path.getsize)
relay.import_chain({"key": "counter", "value": str(index)} for index in range(3000))
wait_for_convergence([relay, tablet])
stop_node(tablet)
tablet.start()  # A running node leaves a minute between two collections.
wait_until(lambda: len(list_store_files(tablet, "layers")) == 1, 120, "set-up: the collection of the second layer file")
stop_node(tablet)
wipe_node(relay)
run_cli("restore", "--data", relay.data_directory, BACKUP_PATH)

require(os.path.exists(entry_table_path), "set-up: a compaction has replaced the table of the entries")
os.remove(min(glob.glob(f"{tablet.data_directory}/index/*.sst"), key=os.path.getsize) if IS_CONTROL else entry_table_path)
tablet.start()
require(has_retired_index(tablet), "set-up: the tablet has not retired its store")
relay.start()
poll_until(lambda: not has_retired_index(tablet) and has_converged([relay, tablet]) and scan_keys(relay) >= expected_keys, 60, 1)
keys = scan_keys(relay)
log_message(describe_node(tablet))
finish_check([] if keys == expected_keys else [f"the relay has {len(keys - expected_keys)} deleted orders, and lacks {len(expected_keys - keys)} live ones"])
