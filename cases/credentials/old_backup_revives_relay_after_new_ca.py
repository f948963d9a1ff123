#!/usr/bin/env python3
"""A relay is revoked, every node receives that, and the fleet changes its CA. A tablet is then restored from a backup that precedes the revocation.
Neither it nor another wiped tablet may wait for the revoked relay.

TEST_CONTROL=1 enrols every device again with the old CA."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

relay, retired_relay = start_relays(2)
restored_tablet, wiped_tablet = Node("restored", peers=[relay]), Node("wiped", peers=[relay])
nodes = [relay, restored_tablet, wiped_tablet]
wait_for_convergence([*nodes, retired_relay])
restored_tablet.put("order/1", "open")
wait_for_convergence([*nodes, retired_relay])
stop_node(restored_tablet)  # A stop saves the device table, so the backup has it.
restored_tablet.start()
wait_for_convergence([*nodes, retired_relay])
backup_file = f"{WORK_DIRECTORY}/backup.tar"
run_cli("backup", "--data", restored_tablet.data_directory, backup_file)

stop_node(retired_relay)
run_cli("fleet", "revoke", CA_DIRECTORY, "--name", retired_relay.name, "--data", relay.data_directory)
require(poll_until(lambda: all(node.call("GET", "/v1/revocations")["revocations"] for node in nodes), 60) is not None, "set-up: a node lacks the revocation")
ca_directory = CA_DIRECTORY
if os.environ.get("TEST_CONTROL") != "1":
    run_cli("fleet", "init", ca_directory := f"{CA_DIRECTORY}-new")
for node in nodes:
    stop_node(node)
    run_cli("fleet", "enroll", ca_directory, "--name", node.name, "--role", "relay" if node is relay else "tablet", "--out", node.credentials, "--force")
    node.start()
relay.put("order/2", "open")
wait_for_convergence(nodes)

failures = []
for tablet in (restored_tablet, wiped_tablet):
    wipe_node(tablet)
    if tablet is restored_tablet:
        run_cli("restore", "--data", tablet.data_directory, backup_file)
    tablet.start()
    if poll_until(lambda: tablet.get_status()["state"] == "ready", 60) is None:
        failures.append(f"after 60 s, the {tablet.name} tablet still waits for {tablet.get_status()['awaited_devices']}")
finish_check(failures)
