#!/usr/bin/env python3
"""A tablet writes under the second release, the only relay confirms that, and a checkpoint follows. After the upgrade the relay is destroyed and revoked.
The tablet now has the only copy, so unreplicated_blocks must count those writes again.

TEST_CONTROL=1 upgrades the fleet before the writes."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
WRITE_COUNT = 10
first_binary = BINARY if IS_CONTROL else build_release("caf0db8")

set_up()
relay = Node("relay", "relay", initialize=True, binary=first_binary)
tablet = Node("tablet", peers=[relay], binary=first_binary)
nodes = [relay, tablet]
wait_for_convergence(nodes)
for index in range(WRITE_COUNT):
    tablet.call("PUT", f"/v1/kv/order/{index}?wait=relay", b"done")
write_overwrites(relay, 40 << 20)
wait_for_convergence(nodes)
time.sleep(2)
for node in nodes:
    stop_node(node)
    node.binary = BINARY
    node.start()
run_cli("status", "--until-current", "--data", tablet.data_directory)
time.sleep(3)
wipe_node(relay)
run_cli("fleet", "revoke", CA_DIRECTORY, "--name", relay.name, "--data", tablet.data_directory)
is_counted = poll_until(lambda: tablet.get_status()["unreplicated_blocks"] >= WRITE_COUNT, 30) is not None
finish_check([] if is_counted else [f"unreplicated_blocks is {tablet.get_status()['unreplicated_blocks']}, expected {WRITE_COUNT}"])
