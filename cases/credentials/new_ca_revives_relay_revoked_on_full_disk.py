#!/usr/bin/env python3
"""A relay receives the revocation of the only other relay on a full disk, and is killed. After a change of CA,
wait=relay must not wait for the revoked relay. TEST_CONTROL=1 leaves the disk empty."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

is_control = os.environ.get("TEST_CONTROL") == "1"
set_up()
mount_point = mount_tmpfs("relay-disk", 200)
relay = Node("relay", "relay", initialize=True, data_directory=f"{mount_point}/data")
retired_relay, tablet = Node("retired", "relay", peers=[relay]), Node("tablet", peers=[relay])
wait_for_convergence([relay, retired_relay, tablet])
stop_node(retired_relay)
stop_node(relay)  # A stop saves the device table.
relay.start()
wait_until(lambda: tablet.get_status()["peers"] and relay.get_status()["peers"], 60, "set-up: the tablet reconnects")

filler_path = f"{mount_point}/filler"
with open(filler_path, "wb", buffering=0) as filler, contextlib.suppress(OSError):
    while not is_control:
        filler.write(bytes(1 << 20))
command = subprocess.Popen([BINARY, "fleet", "revoke", CA_DIRECTORY, "--name", retired_relay.name, "--api", f"127.0.0.1:{tablet.api_port}"], env=ENVIRONMENT)
wait_until(lambda: has_saved_revocation(relay, retired_relay.name), 30, "set-up: the relay has saved the revocation")
relay.kill()
command.wait()
stop_node(tablet)
os.remove(filler_path)

run_cli("fleet", "init", ca_directory := f"{CA_DIRECTORY}-new")
for node, role in (relay, "relay"), (tablet, "tablet"):
    run_cli("fleet", "enroll", ca_directory, "--name", node.name, "--role", role, "--out", node.credentials, "--force")
    node.start()
wait_for_convergence([relay, tablet])
status = relay.send("PUT", "/v1/kv/order/1?wait=relay&timeout=10", b"open")[0]
finish_check([] if status == 200 else [f"wait=relay on the only relay returns {status}, although a tablet is connected"])
