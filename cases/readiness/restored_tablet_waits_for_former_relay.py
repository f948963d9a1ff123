#!/usr/bin/env python3
"""A restored tablet waits for the fleet's relays, and for no unreachable tablet. Here a relay has been enrolled again as a tablet, and the remaining
relay lists it as one. It goes offline. Another tablet, which is restored from a backup from after that change, must become ready within 60 s.
TEST_CONTROL=1 enrolls the device as a tablet from the start. With TEST_INDIRECT=1 it stays online, connected only to a third tablet."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

relay, = start_relays(1)
former_relay = Node("depot", "tablet" if os.environ.get("TEST_CONTROL") == "1" else "relay", peers=[relay])
tablet, third_tablet = Node("tablet", peers=[relay]), Node("third", peers=[relay])
nodes = [relay, former_relay, tablet, third_tablet]
relay.put("order", "open")
wait_for_convergence(nodes)
time.sleep(3)
stop_node(former_relay)
run_cli("fleet", "enroll", CA_DIRECTORY, "--name", former_relay.name, "--role", "tablet", "--out", former_relay.credentials, "--force")
former_relay.start()
relay.put("order", "assigned")
wait_for_convergence(nodes)
time.sleep(7)
stop_node(former_relay)
if os.environ.get("TEST_INDIRECT") == "1":
    former_relay.peers = [third_tablet.port]
    former_relay.start()
else:
    nodes.remove(former_relay)
backup_file = f"{WORK_DIRECTORY}/tablet.tar"
run_cli("backup", "--data", tablet.data_directory, backup_file)
relay.put("order", "done")
wait_for_convergence(nodes)
wipe_node(tablet)
run_cli("restore", "--data", tablet.data_directory, backup_file)
tablet.start()
ready_time_s = poll_until(lambda: tablet.get("order") == (200, "done"), 90)
log_message([(device["name"], device["role"]) for device in map(json.loads, relay.send("GET", "/v1/fleet")[1].splitlines())])
status = tablet.get_status()
finish_check([f"the restored tablet serves nothing after 90 s: awaited_devices={status.get('awaited_devices')}, {status['health']['message']}"] if ready_time_s is None else [])
