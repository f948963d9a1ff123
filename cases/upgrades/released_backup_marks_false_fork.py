#!/usr/bin/env python3
"""The operator takes a backup of the only relay under the second release, as the runbook says before an upgrade, and the relay writes on. After the upgrade its disk fails,
and that backup is restored. Its tablets have pruned the backup's last write. A restored backup must cause no fork, and no overwritten or deleted value may return as a conflict.

All nodes have default settings, and no two writes are concurrent. TEST_CONTROL=1 upgrades the fleet before the backup is taken."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
KEY_COUNT = 10
first_binary = BINARY if IS_CONTROL else build_release("caf0db8")
backup_path = f"{WORK_DIRECTORY}/relay.tar"

set_up()
relay = Node("relay", "relay", initialize=True, binary=first_binary)
for index in range(KEY_COUNT):
    relay.put(f"order/{index}", "open")
run_cli("backup", "--data", relay.data_directory, backup_path, binary=first_binary)
relay.delete("order/0")
for index in range(1, KEY_COUNT):
    relay.put(f"order/{index}", "done")
stop_node(relay)
relay.binary = BINARY
relay.start()

# A snapshot leaves the same hole in a tablet's log as 512 MiB of later history.
write_overwrites(relay, 24 << 20)
tablets = [Node(f"tablet-{index}", peers=[relay]) for index in range(2)]
nodes = [relay, *tablets]
wait_for_convergence(nodes)
require(all(tablet.get_counter("snapshots_installed") == 1 for tablet in tablets), "set-up: a tablet took no snapshot")
require(not any(node.send("GET", "/v1/conflicts")[1] for node in nodes), "set-up: there are conflicts before the restore")

wipe_node(relay)
run_cli("restore", backup_path, "--data", relay.data_directory)
relay.start()
wait_for_convergence(nodes)


def list_failures() -> list[str]:
    failures = []
    for node in nodes:
        conflict_count = len(node.send("GET", "/v1/conflicts")[1].splitlines())
        values = [version.get("value") for version in node.call("GET", "/v1/versions/order/0")["versions"]]
        if conflict_count:
            failures.append(f"{node.name} has {conflict_count} conflicts, expected none; the deleted key has the live values {values}")
    return failures


time.sleep(5)
poll_until(lambda: not list_failures(), 60)
finish_check(list_failures())
