#!/usr/bin/env python3
"""A wiped tablet is still catching up when its relay's disk fails. The operator restores the relay from its backup. The runbook says
that awaited devices may return "emptied or restored", and that the nodes of a restored fleet count each other. Both devices
run and are connected, so both must become ready by themselves.

TEST_CONTROL=1 starts the wiped tablet only after the relay's restore."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
READY_TIMEOUT_S = 100

relay, = start_relays(1)
link = Link(relay)
tablet = Node("tablet", peers=[link])
relay.import_chain({"key": f"order/{index}", "value": make_random_text(1000)} for index in range(5000))
wait_for_convergence([relay, tablet])
time.sleep(3)
backup_file = f"{WORK_DIRECTORY}/relay.tar"
run_cli("backup", "--data", relay.data_directory, backup_file)

wipe_node(tablet)
link.rate = 250_000
if not IS_CONTROL:
    tablet.start()
    wait_until(lambda: tablet.get_status()["merged_blocks"] > 0, 30, "set-up: the tablet starts to catch up")
wipe_node(relay)
run_cli("restore", "--data", relay.data_directory, backup_file)
link.rate = None
relay.start()
if IS_CONTROL:
    tablet.start()
log_message("convergence after", poll_until(lambda: has_converged([relay, tablet]), READY_TIMEOUT_S), "s")
failures = []
for node in (relay, tablet):
    log_message(describe_node(node))
    if (status := node.get_status())["state"] != "ready":
        failures.append(f"{node.name} is {status['state']} after {READY_TIMEOUT_S} s, with the severity {status['health']['severity']}, "
                        f"lag_blocks {status['lag_blocks']} and awaited_devices {status['awaited_devices']}, expected ready")
finish_check(failures)
