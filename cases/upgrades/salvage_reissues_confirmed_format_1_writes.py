#!/usr/bin/env python3
"""A tablet writes 20 orders under the first release, and the relay confirms them and then edits or deletes 15. After the upgrade, one bit flips in an
earlier block of the tablet's log, and it recovers through a neighbour that has joined by snapshot. No superseded value may return as a conflict.

All settings are the defaults, and the relay keeps all history and stays connected to the neighbour. TEST_CONTROL=1 flips no bit.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from upgrade import *

set_up(FIRST_BINARY)
relay = Node("relay", "relay", initialize=True, binary=FIRST_BINARY)
tablet = Node("tablet", peers=[relay], binary=FIRST_BINARY)
wait_for_convergence([relay, tablet])
marker = os.urandom(64)
relay.call("PUT", "/v1/kv/marker", marker)
wait_for_convergence([relay, tablet])
for index in range(20):
    tablet.call("PUT", f"/v1/kv/order/{index}?wait=relay", b"open")
stop_node(tablet)
stop_node(relay)
relay.binary = tablet.binary = BINARY
relay.start()
tablet.start()
wait_for_convergence([relay, tablet])
run_cli("status", "--until-current", "--timeout", "60s", "--api", f"127.0.0.1:{tablet.api_port}")

for index in range(10):
    relay.put(f"order/{index}", "done")
for index in range(10, 15):
    relay.delete(f"order/{index}")
wait_for_convergence([relay, tablet])
stop_node(tablet)
relay.import_chain({"key": f"churn/{index % 16}", "value": make_random_text(4096)} for index in range(6000))
neighbour = Node("neighbour", peers=[relay])
wait_for_convergence([relay, neighbour])
require(neighbour.get_counter("snapshots_installed") == 1, "set-up: the neighbour took no snapshot")

if not os.environ.get("TEST_CONTROL"):
    require(damage_marker(tablet, marker) >= 1, "set-up: the marker is in no log file")
tablet.peers = [neighbour.port]
tablet.start()
nodes = [relay, neighbour, tablet]
is_converged = poll_until(lambda: has_converged(nodes), 60) is not None
log_message(*map(describe_node, nodes), [line for line in read_log(tablet).splitlines() if "reissued" in line or "rebuil" in line])
require(is_converged, "set-up: the nodes have not converged")
log_message("order/0:", list_live_values(relay, "order/0"), "order/10:", list_live_values(relay, "order/10"))
conflict_count = count_conflicts(relay)
finish_check([f"the relay shows {conflict_count} conflicts, although no two writes of a key were concurrent"] if conflict_count else [])
