#!/usr/bin/env python3
"""Two tablets that have synced with a relay lose their link to it, and stay connected to each other. One writes 25 orders, and the relay 100. After
36 s, neither tablet may report the health `current`.
Observed: both report `current`, with 0 unreplicated blocks. TEST_CONTROL=1 omits the connection between the tablets.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))


def list_connected_peers(node):
    return [peer["name"] for peer in node.get_status()["peers"] if peer["connected"]]


relay, = start_relays(1)
relay_link = Link(relay)
tablets = [Node("tablet-0", peers=[relay_link])]
tablets.append(Node("tablet-1", peers=[relay_link] if IS_CONTROL else [relay_link, tablets[0]]))
wait_for_convergence([relay, *tablets])
wait_until(lambda: all(relay.name in list_connected_peers(tablet) for tablet in tablets), 30, "set-up: the tablets connect to the relay")
relay_link.set_enabled(False)
wait_until(lambda: not list_connected_peers(relay), 30, "set-up: the relay loses its peers")
tablets[0].import_chain(generate_orders(25, 1))
relay.import_chain(generate_orders(100, 2))
time.sleep(36)
require(IS_CONTROL or has_converged(tablets), "set-up: the tablets have not synced with each other")
statuses = [tablet.get_status() for tablet in tablets]
finish_check([f"after 36 s without a relay, {status['name']} has the health {json.dumps(status['health'])}, and {status['unreplicated_blocks']} unreplicated blocks"
              for status in statuses if status["health"]["code"] == "current"])
