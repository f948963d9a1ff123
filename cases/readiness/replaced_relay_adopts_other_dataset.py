#!/usr/bin/env python3
"""A relay that is replaced by a start on an empty directory must join the dataset of its --peer, and serve the fleet's tablets again.

One enrolled tablet has another dataset, from a second "dagkv init". The fleet refuses it, as documented, and it keeps dialling its depot relay.
The link from the depot relay to its seed is down for the first 5 s after the replacement.
TEST_CONTROL=1 stops that tablet before the replacement."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

is_control = os.environ.get("TEST_CONTROL") == "1"
central_relay, = start_relays(1)
uplink = Link(central_relay)
depot_relay = Node("depot", "relay", peers=[uplink])
tablet = Node("tablet", peers=[depot_relay])
central_relay.put("order/1", "open")
wait_for_convergence([central_relay, depot_relay, tablet])
other_tablet = Node("other-tablet", peers=[depot_relay], initialize=True)
other_tablet.put("order/1", "value of the other dataset")
time.sleep(3)
require(depot_relay.get("order/1") == (200, "open"), "set-up: the depot relay did not refuse the other dataset")
if is_control:
    stop_node(other_tablet)

stop_node(tablet)
wipe_node(depot_relay)
uplink.set_enabled(False)
depot_relay.start()
time.sleep(5)
uplink.set_enabled(True)
tablet.start()
tablet.put("order/2", "done")
failures = []
if poll_until(lambda: has_converged([central_relay, depot_relay, tablet]) and central_relay.get("order/2")[0] == 200, 60) is None:
    failures.append(f"no convergence within 60 s: order/1 on the depot relay is {depot_relay.get('order/1')}, order/2 on the central relay is {central_relay.get('order/2')}")
for node in (central_relay, depot_relay, tablet):
    log_message(describe_node(node), node.get_status()["health"].get("action"))
finish_check(failures)
