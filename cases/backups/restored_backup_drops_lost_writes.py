#!/usr/bin/env python3
"""A tablet reports `lost_writes`, and its damaged disk is replaced by a backup and a restore. The report must last until it is acknowledged.

TEST_CONTROL=1 restarts the tablet on its old disk."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

relay, = start_relays(1)
link = Link(relay)
tablet = Node("tablet", peers=[link])
wait_for_convergence([relay, tablet])
link.set_enabled(False)
marker = os.urandom(64)
tablet.call("PUT", "/v1/kv/lost", marker)
for index in range(20):
    tablet.put(f"later/{index}", "acknowledged")
tablet.kill()
for directory, _, names in os.walk(tablet.data_directory):
    for name in names:
        with open(f"{directory}/{name}", "r+b") as file:
            if marker in (content := file.read()):
                file.seek(0)
                file.write(content.replace(marker, bytes(len(marker))))
tablet.start()
link.set_enabled(True)
require(poll_until(lambda: tablet.get_status()["health"]["code"] == "lost_writes", 100) is not None, f"set-up: no lost write is reported: {describe_node(tablet)}")
backup_file = f"{WORK_DIRECTORY}/backup.tar"
run_cli("backup", "--data", tablet.data_directory, backup_file)
if os.environ.get("TEST_CONTROL") == "1":
    stop_node(tablet)
else:
    wipe_node(tablet)
    run_cli("restore", "--data", tablet.data_directory, backup_file)
tablet.start()
require(poll_until(lambda: tablet.get_status()["state"] == "ready", 60) is not None, f"set-up: the tablet is not ready: {describe_node(tablet)}")
health = tablet.get_status()["health"]["code"]
finish_check([] if health == "lost_writes" else [f"the health code is {health!r}, expected 'lost_writes'"])
