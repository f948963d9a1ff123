#!/usr/bin/env python3
"""A wiped tablet has staged its own writes of the first release without their parent, and drop-staged carries them. The relay, restored from
a backup that ends at that parent, sends it inside a snapshot. Those writes must then reach the relay.

TEST_CONTROL=1 leaves out the drop.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

first_binary = build_release("fbfa372")
set_up(first_binary)
relay = Node("relay", "relay", initialize=True, binary=first_binary)
link = Link(relay)
tablet = Node("tablet", peers=[link], binary=first_binary)
wait_for_convergence([relay, tablet])
parent = tablet.put("orders/0", "done")["block"]
wait_for_convergence([relay, tablet])
backup_path = f"{WORK_DIRECTORY}/relay.tar"
run_cli("backup", "--data", relay.data_directory, backup_path, binary=first_binary)
for index in (1, 2):
    tablet.put(f"orders/{index}", "done")
wait_for_convergence([relay, tablet])
wipe_node(tablet)
stop_node(relay)
relay.binary = tablet.binary = BINARY
relay.start()
relay.set_faults(withhold=[parent], mode="error")
tablet.start()
require(poll_until(lambda: tablet.get_status()["staged_blocks"] >= 2, 60) is not None, "set-up: the tablet has not staged its writes")
link.set_enabled(False)
wipe_node(relay)
tablet.call("POST", "/v1/force-ready")
if not os.environ.get("TEST_CONTROL"):
    tablet.call("DELETE", "/v1/staged")
run_cli("restore", "--data", relay.data_directory, backup_path)
relay.flags = ["--force-ready"]
relay.start()
write_overwrites(relay, 48 << 20)
link.set_enabled(True)
tablet.call("POST", "/v1/network-changed")
require(poll_until(lambda: tablet.get_counter("snapshots_installed") and tablet.get("orders/0")[0] == 200, 60) is not None, "set-up: the parent has not arrived in a snapshot")
elapsed_s = poll_until(lambda: relay.get("orders/2")[0] == 200, 60)
finish_check([f"60 s after their parent, the kept writes have not merged; inexact={tablet.get_status().get('inexact')} {describe_node(tablet)}"] if elapsed_s is None else [])
