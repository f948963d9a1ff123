#!/usr/bin/env python3
"""A node must keep a revocation across restarts, also one that arrived while its disk was full, once the disk has had space again.

A depot relay receives a revocation at 0 free bytes. The space returns, the relay syncs for 45 s, and it is stopped cleanly.
It then starts while the other relay is unreachable. TEST_CONTROL=1 frees the space before the revocation."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

is_control = os.environ.get("TEST_CONTROL") == "1"
central_relay, = start_relays(1)
mount_point = mount_tmpfs("depot-disk", 200)
depot_relay = Node("depot", "relay", peers=[central_relay], data_directory=f"{mount_point}/data")
tablet = Node("tablet", peers=[depot_relay])
wait_for_convergence([central_relay, depot_relay, tablet])
stop_node(tablet)


def list_revoked_names(node):
    return [entry["name"] for entry in node.call("GET", "/v1/revocations")["revocations"]]


filler_path = f"{mount_point}/filler"
with open(filler_path, "wb", buffering=0) as filler, contextlib.suppress(OSError):
    while True:
        filler.write(bytes(1 << 20))
if is_control:
    os.remove(filler_path)
run_cli("fleet", "revoke", CA_DIRECTORY, "--name", tablet.name, "--api", f"127.0.0.1:{central_relay.api_port}")
time.sleep(2)
if not is_control:
    os.remove(filler_path)
for index in range(45):
    central_relay.put(f"order/{index}", "open")
    time.sleep(1)
wait_for_convergence([central_relay, depot_relay])
require(list_revoked_names(depot_relay) == [tablet.name], "set-up: the depot relay did not receive the revocation")
log_message(describe_node(depot_relay))

stop_node(central_relay)
stop_node(depot_relay)
depot_relay.start()
wait_until(lambda: depot_relay.get_status()["state"] == "ready", 30, "set-up: the depot relay is ready")
depot_relay.put("written-after-revocation", "confidential")
tablet.start()
tablet.send("PUT", "/v1/kv/order/0", b"written by the revoked tablet")
failures = []
if tablet.name not in list_revoked_names(depot_relay):
    failures.append("the depot relay lists no revocation after a clean restart, 45 s after its disk had space again")
if poll_until(lambda: tablet.get("written-after-revocation")[0] == 200, 10) is not None:
    failures.append(f"the revoked tablet reads a new value, and order/0 on the depot relay is {depot_relay.get('order/0')[1]!r}")
finish_check(failures)
