#!/usr/bin/env python3
"""A fleet of two relays and 33 tablets is restored as a whole from one relay's backup. At the time of the backup, that relay was a few
seconds behind the other one. "If a whole fleet is restored, its nodes count each other": every device runs and is connected,
so each must become ready by itself.

TEST_CONTROL=1 takes the backup after the relay has caught up."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
TABLET_COUNT, READY_TIMEOUT_S = 33, 90

set_up()
depot = Node("depot", "relay", initialize=True)
uplink = Link(depot, rate_bytes_per_s=250_000)
office = Node("office", "relay", peers=[uplink])
tablets = [Node(f"tablet-{index}", peers=[depot]) for index in range(TABLET_COUNT)]
nodes = [depot, office, *tablets]
wait_for_convergence(nodes)
depot.import_chain({"key": f"order/{index}", "value": make_random_text(1000)} for index in range(5000))
wait_for_convergence(nodes if IS_CONTROL else [depot, *tablets])
time.sleep(6)
log_message(describe_node(office))
require(IS_CONTROL or not has_converged([depot, office]), "set-up: the relay caught up before its backup")
backup_file = f"{WORK_DIRECTORY}/office.tar"
run_cli("backup", "--data", office.data_directory, backup_file)

for node in nodes:
    wipe_node(node)
    run_cli("restore", "--data", node.data_directory, backup_file)
uplink.rate = None
for node in nodes:
    node.start()
poll_until(lambda: has_converged(nodes), READY_TIMEOUT_S, 1)
waiting_nodes = [node for node in nodes if node.get_status()["state"] != "ready"]
for node in nodes[:3]:
    log_message(describe_node(node))
finish_check([f"{len(waiting_nodes)} of {len(nodes)} nodes are not ready {READY_TIMEOUT_S} s after the restore of the whole fleet, expected none"] if waiting_nodes else [])
