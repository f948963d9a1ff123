#!/usr/bin/env python3
"""The office creates 20 orders, and a tablet overwrites them and prunes those blocks. The only relay is restored from an earlier backup, and
the index of the tablet is damaged, so the tablet writes the values of that index again. The operator then reverts the tablet's writes.

Expected: no order is deleted, since each had a value before the tablet's write. The revert may skip them as pruned.
TEST_CONTROL=1 damages nothing, so the relay takes the same values as a snapshot.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
KEYS = [f"orders/{number:02d}" for number in range(20)]

relay, backup_path = start_relays(1)[0], f"{WORK_DIRECTORY}/backup.tar"
tablet = Node("van-1", peers=[relay], flags=["--retention-age", "4s"])
wait_for_convergence([relay, tablet])
run_cli("backup", "--data", relay.data_directory, backup_path)
for key in KEYS:
    relay.put(key, "open")
wait_for_convergence([relay, tablet])
for key in KEYS:
    tablet.call("PUT", f"/v1/kv/{key}?wait=relay", b"marker-of-bad-write")


def has_stored_block() -> bool:
    return subprocess.run(["grep", "-rqs", "marker-of-bad-write", "log", "journal"], cwd=tablet.data_directory).returncode == 0


wait_until(lambda: tablet.get_status()["pruned_blocks"] > 2 * len(KEYS) and not has_stored_block(), 60, "set-up: the pruning of the tablet's blocks")
stop_node(tablet)
wipe_node(relay)
run_cli("restore", "--data", relay.data_directory, backup_path)
relay.start()
run_cli("force-ready", "--data", relay.data_directory)
for name in () if IS_CONTROL else ("CATALOG", "CATALOG.copy"):
    with open(f"{tablet.data_directory}/index/{name}", "r+b") as catalog:
        os.pwrite(catalog.fileno(), bytes([os.pread(catalog.fileno(), 1, 20)[0] ^ 1]), 20)
tablet.flags = []
tablet.start()
wait_until(lambda: all(relay.get(key)[0] == 200 for key in KEYS), 60, "set-up: the return of the orders to the relay")

command = [BINARY, "revert", "--data", relay.data_directory, "--author", tablet.name, "--since", "1h"]
result = subprocess.run(command, env=ENVIRONMENT, capture_output=True, text=True)
deleted_count = sum(relay.get(key)[0] == 404 for key in KEYS)
summary = (result.stdout + result.stderr).strip().splitlines()[-1]
finish_check([f"the revert has deleted {deleted_count} of {len(KEYS)} orders, expected 0: {summary}"] if deleted_count else [])
