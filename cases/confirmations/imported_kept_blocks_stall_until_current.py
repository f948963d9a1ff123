#!/usr/bin/env python3
"""drop-staged keeps a wiped tablet's own writes, whose ancestor is gone, and the operator exports and imports them on it. The relay overwrites those keys, and the tablet takes a snapshot.
The tablet has nothing that the relay lacks, so status --until-current must succeed.

TEST_CONTROL=1 runs drop-staged again right after the import.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *


def check_until_current() -> subprocess.CompletedProcess:
    return subprocess.run([BINARY, "status", "--data", tablet.data_directory, "--until-current", "--timeout", "20s"], env=ENVIRONMENT, capture_output=True, text=True)


def import_staged_writes() -> None:
    tablet.call("POST", "/v1/import", tablet.send("GET", "/v1/staged")[1])
    wait_for_convergence([relay, tablet])


set_up()
relay = Node("relay", "relay", initialize=True)
tablet = Node("tablet", peers=[relay])
wait_for_convergence([relay, tablet])
backup_path = f"{WORK_DIRECTORY}/relay.tar"
run_cli("backup", "--data", relay.data_directory, backup_path)
blocks = [tablet.put(f"orders/{index}", "open")["block"] for index in range(3)]
wait_for_convergence([relay, tablet])
wipe_node(tablet)
relay.set_faults(withhold=blocks[:1], mode="error")
tablet.start()
require(poll_until(lambda: tablet.get_status()["staged_blocks"] == 2, 60) is not None, "set-up: the tablet has not staged its writes")
wipe_node(relay)
tablet.call("POST", "/v1/force-ready")
tablet.call("DELETE", "/v1/staged")
run_cli("restore", "--data", relay.data_directory, backup_path)
relay.flags = ["--force-ready"]
relay.start()
tablet.call("POST", "/v1/network-changed")
import_staged_writes()
if os.environ.get("TEST_CONTROL"):
    tablet.call("DELETE", "/v1/staged")
require(check_until_current().returncode == 0, "set-up: the check fails right after the import")

stop_node(tablet)
for index in range(3):
    relay.put(f"orders/{index}", "done")
write_overwrites(relay, 48 << 20)
tablet.start()
wait_for_convergence([relay, tablet])
require(tablet.get_counter("snapshots_installed"), "set-up: the tablet took no snapshot")
if (result := check_until_current()).returncode == 0:
    finish_check([])
import_staged_writes()
finish_check([f"{result.stderr.strip()}; after the documented export and import, the relay has orders/2 = {relay.get('orders/2')[1]!r}, expected 'done'"])
