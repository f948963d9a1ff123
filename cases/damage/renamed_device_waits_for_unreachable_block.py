#!/usr/bin/env python3
"""A wiped tablet waits because one block is unreachable on its relay. Its status and the runbook offer to enrol it under a new name:
"It serves at once, as a new device." So it must then become ready, as a new device does beside the same block.

TEST_CONTROL=1 also empties the data directory, which neither text asks for."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
READY_TIMEOUT_S = 90

relay, = start_relays(1)
tablet = Node("tablet", peers=[relay])
blocks = [relay.put(f"order/{index}", "open")["block"] for index in range(50)]
wait_for_convergence([relay, tablet])
time.sleep(3)
relay.set_faults(withhold=[blocks[20]])
wipe_node(tablet)
tablet.start()
time.sleep(8)
log_message(describe_node(tablet), tablet.get_status()["health"].get("action"))

stop_node(tablet)
run_cli("fleet", "enroll", CA_DIRECTORY, "--name", "tablet-new", "--role", "tablet", "--out", tablet.credentials, "--force")
if IS_CONTROL:
    shutil.rmtree(tablet.data_directory)
tablet.start()
is_ready = poll_until(lambda: tablet.get_status()["state"] == "ready", READY_TIMEOUT_S) is not None
log_message(describe_node(tablet))
finish_check([] if is_ready else [f"the tablet is {tablet.get_status()['state']} {READY_TIMEOUT_S} s after its start under a new name, expected ready"])
