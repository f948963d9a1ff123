#!/usr/bin/env python3
"""On a fleet's only relay, wait=relay succeeds only after a peer has saved the write. While the only tablet is disconnected it must return 504: also
after a kill, past its retention, after a wipe and a refill, and after a restore. TEST_CONTROL=1 keeps the tablet connected, and expects 200 and that the
writes survive the wipe. With TEST_UPGRADE=1 release fbfa372 creates the directories."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
first_binary = build_release("fbfa372") if os.environ.get("TEST_UPGRADE") == "1" else BINARY
set_up(first_binary)
relay = Node("relay-0", "relay", initialize=True, binary=first_binary, flags=["--mdns=false", "--retention-bytes", str(4 << 20)])
link = Link(relay)
tablet = Node("tablet", peers=[link], binary=first_binary, flags=["--mdns=false"])
relay.put("order", "open")
wait_for_convergence([relay, tablet])
for node in (relay, tablet):
    stop_node(node)
    node.binary = BINARY
    node.start()
failures, confirmed_keys = [], []


def check_relay_wait(key):
    status = relay.send("PUT", f"/v1/kv/{key}?wait=relay&timeout={40 if IS_CONTROL else 2}s", b"signed")[0]
    log_message(key, status, f"pruned_blocks={relay.get_status().get('pruned_blocks')}")
    if status == 200:
        confirmed_keys.append(key)
    if status != (expected_status := 200 if IS_CONTROL else 504):
        failures.append(f"wait=relay for the key {key!r} returned {status}, expected {expected_status}")


link.set_enabled(IS_CONTROL)
check_relay_wait("after-disconnect")
relay.kill(), relay.start()
check_relay_wait("after-kill")
write_overwrites(relay, 100 << 20)
poll_until(lambda: relay.get_status().get("pruned_blocks"), 20)
check_relay_wait("past-retention")
wipe_node(relay), relay.start(), link.set_enabled(True)
wait_for_convergence([relay, tablet])
failures += [f"the wipe of the relay lost the confirmed key {key!r}" for key in confirmed_keys if relay.get(key)[0] != 200]
link.set_enabled(IS_CONTROL)
check_relay_wait("after-refill")
run_cli("backup", "--data", relay.data_directory, f"{WORK_DIRECTORY}/relay.tar")
wipe_node(relay)
run_cli("restore", "--data", relay.data_directory, f"{WORK_DIRECTORY}/relay.tar")
relay.start(), link.set_enabled(True)
wait_for_convergence([relay, tablet])
link.set_enabled(IS_CONTROL)
check_relay_wait("after-restore")
finish_check(failures)
