#!/usr/bin/env python3
"""A tablet writes in two runs of the second release and in 20 of this one, and the only relay confirms each write.
After the relay is destroyed and revoked, unreplicated_blocks must count all those writes, also after a restart.

TEST_CONTROL=1 makes all writes in one run of this release."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
SECOND_RELEASE_RUN_COUNT, RUN_COUNT = 2, 22
first_binary = BINARY if IS_CONTROL else build_release("caf0db8")

set_up()
relay = Node("relay", "relay", initialize=True, binary=first_binary)
tablet = Node("tablet", peers=[relay], binary=first_binary)
wait_for_convergence([relay, tablet])
for index in range(RUN_COUNT):
    if index == SECOND_RELEASE_RUN_COUNT:
        write_overwrites(relay, 40 << 20)
        wait_for_convergence([relay, tablet])
        stop_node(relay)
        relay.binary = tablet.binary = BINARY
        relay.start()
    if not IS_CONTROL:
        stop_node(tablet)
        tablet.start()
    tablet.call("PUT", f"/v1/kv/order/{index}?wait=relay", b"done")
require(poll_until(lambda: tablet.get_status()["unreplicated_blocks"] == 0, 30) is not None, "set-up: the writes are not confirmed")
wipe_node(relay)
run_cli("fleet", "revoke", CA_DIRECTORY, "--name", relay.name, "--data", tablet.data_directory)
problems = []
for moment in ["after the revocation", "after a restart"]:
    if poll_until(lambda: tablet.get_status()["unreplicated_blocks"] == RUN_COUNT, 60) is None:
        problems.append(f"unreplicated_blocks is {tablet.get_status()['unreplicated_blocks']} {moment}, expected {RUN_COUNT}")
        break
    stop_node(tablet)
    tablet.start()
finish_check(problems)
