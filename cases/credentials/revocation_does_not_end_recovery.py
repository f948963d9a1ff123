#!/usr/bin/env python3
"""Two restored relays are catching up from a third, which then fails for good. The operator revokes it, as the runbook says:
"No device waits for it again." Both restored relays must then become ready.

TEST_CONTROL=1 lets the third relay fail before the other two start."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
READY_TIMEOUT_S = 100

lost, = start_relays(1)
link = Link(lost)
restored = [Node("relay-1", "relay", peers=[link])]
restored.append(Node("relay-2", "relay", peers=[link, restored[0]]))
wait_for_convergence([lost, *restored])
time.sleep(3)
for node in restored:
    run_cli("backup", "--data", node.data_directory, f"{WORK_DIRECTORY}/{node.name}.tar")
lost.import_chain({"key": f"order/{index}", "value": make_random_text(1000)} for index in range(5000))
wait_for_convergence([lost, *restored])

link.rate = 100_000
for node in restored:
    wipe_node(node)
    run_cli("restore", "--data", node.data_directory, f"{WORK_DIRECTORY}/{node.name}.tar")
if IS_CONTROL:
    lost.kill()
for node in restored:
    node.start()
time.sleep(4)
lost.kill()
run_cli("fleet", "revoke", CA_DIRECTORY, "--name", lost.name, "--data", restored[0].data_directory)
log_message("convergence after", poll_until(lambda: has_converged(restored), READY_TIMEOUT_S), "s")
for node in restored:
    log_message(describe_node(node))
finish_check([f"{node.name} is {state} {READY_TIMEOUT_S} s after the revocation, expected ready"
              for node in restored if (state := node.get_status()["state"]) != "ready"])
