#!/usr/bin/env python3
"""After the documented replacement of the fleet CA, no device may wait again for a relay that was revoked under the old CA.

TEST_CONTROL=1 enrols every device again with the old CA."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

relay, retired_relay = start_relays(2)
tablet = Node("tablet", peers=[relay])
wait_for_convergence([relay, retired_relay, tablet])
stop_node(retired_relay)
run_cli("fleet", "revoke", CA_DIRECTORY, "--name", retired_relay.name, "--api", f"127.0.0.1:{relay.api_port}")
time.sleep(2)

ca_directory = CA_DIRECTORY
if os.environ.get("TEST_CONTROL") != "1":
    run_cli("fleet", "init", ca_directory := f"{CA_DIRECTORY}-new")
for node, role in ((relay, "relay"), (tablet, "tablet")):
    stop_node(node)
    run_cli("fleet", "enroll", ca_directory, "--name", node.name, "--role", role, "--out", node.credentials, "--force")
    node.start()
wait_for_convergence([relay, tablet])

failures = []
if (status := relay.send("PUT", "/v1/kv/order/1?wait=relay&timeout=15", b"open")[0]) != 200:
    failures.append(f"wait=relay on the only relay returns {status}, although a tablet is connected")
wipe_node(tablet)
tablet.start()
if poll_until(lambda: tablet.get_status()["state"] == "ready", 60) is None:
    failures.append(f"after 60 s, the wiped tablet still waits for {tablet.get_status()['awaited_devices']}")
finish_check(failures)
