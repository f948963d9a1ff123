#!/usr/bin/env python3
"""The operator enrols the devices with a new CA, revokes a retired relay with the CA that is still in use, takes a backup, and changes the credentials.
A relay that is restored from that backup must start and become ready. TEST_CONTROL=1 enrols after the revocation."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL, NEW_CA_DIRECTORY = os.environ.get("TEST_CONTROL") == "1", f"{CA_DIRECTORY}-new"
relay, other_relay, retired_relay = start_relays(3)
remaining_relays = [relay, other_relay]


def enroll_with_new_ca():
    run_cli("fleet", "init", NEW_CA_DIRECTORY)
    for node in remaining_relays:
        run_cli("fleet", "enroll", NEW_CA_DIRECTORY, "--name", node.name, "--role", "relay", "--out", f"{node.credentials}.new")


if not IS_CONTROL:
    enroll_with_new_ca()
time.sleep(1.1)  # Both times have a resolution of 1 s.
stop_node(retired_relay)
run_cli("fleet", "revoke", CA_DIRECTORY, "--name", retired_relay.name, "--api", f"127.0.0.1:{relay.api_port}")
run_cli("backup", "--api", f"127.0.0.1:{other_relay.api_port}", backup_path := f"{WORK_DIRECTORY}/backup.tar")
if IS_CONTROL:
    enroll_with_new_ca()
for node in remaining_relays:
    stop_node(node)
    node.credentials += ".new"
    node.start()
wait_for_convergence(remaining_relays)

failures = []
wipe_node(other_relay)
run_cli("restore", "--data", other_relay.data_directory, backup_path)
try:
    other_relay.start()
except SystemExit:
    require(other_relay.process.poll() is not None, "set-up: the restored relay neither answers nor exits")
    failures.append(f"the restored relay exits: {read_log(other_relay).splitlines()[-1]}")
    os.remove(f"{other_relay.data_directory}/network/revocations.pem")  # The error asks for this.
    other_relay.start()
if poll_until(lambda: other_relay.get_status()["state"] == "ready", 60) is None:
    failures.append(f"after 60 s, the restored relay still waits for {other_relay.get_status()['awaited_devices']}")
finish_check(failures)
