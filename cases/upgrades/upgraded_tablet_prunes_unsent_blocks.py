#!/usr/bin/env python3
"""A tablet of the first release makes five writes offline. It and the relay are upgraded, and the tablet, which has a small --retention-bytes, connects a little later.

Expected: a node prunes no write that no peer has, so the relay, which keeps all history, gets the blocks. Its feed cursor stays valid, and it can export its history.
The control runs this release from the start."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"


def run_command(*arguments: str) -> subprocess.CompletedProcess:
    """Runs the CLI, and returns its result for any exit code."""
    return subprocess.run([BINARY, *arguments], env=ENVIRONMENT, capture_output=True, text=True, timeout=120)


first_binary = BINARY if IS_CONTROL else build_release("fbfa372")
set_up(first_binary)
relay = Node("relay", "relay", initialize=True, binary=first_binary, flags=["--mdns=false"])
link = Link(relay)
tablet = Node("tablet", peers=[link], binary=first_binary, flags=["--mdns=false", "--retention-bytes", "1"])
relay.put("orders/0", "open")
wait_for_convergence([relay, tablet])
link.set_enabled(False)
wait_until(lambda: not any(peer["connected"] for peer in tablet.get_status()["peers"]), 30, "set-up: the tablet is offline")
for index in range(5):
    tablet.put(f"orders/{index}", "completed")
for node in (relay, tablet):
    stop_node(node)
    node.binary = BINARY
    node.start()
cursor = json.loads(relay.send("GET", "/v1/changes?since=now")[1].splitlines()[-1])["cursor"]
time.sleep(3)  # The tablet prunes in the background.
log_message(describe_node(tablet))
link.set_enabled(True)
tablet.call("POST", "/v1/network-changed")
wait_for_convergence([relay, tablet])

poll_until(lambda: not relay.get_status()["history_incomplete"], 60)
log_message(describe_node(relay))
observed = {"feed": relay.send("GET", f"/v1/changes?since={cursor}")[0], "history export": relay.send("GET", "/v1/history")[0]}
require(set(observed.values()) == {200}, f"60 s after the convergence the relay answers {observed}; expected 200 for both")
print("the relay has all history")
