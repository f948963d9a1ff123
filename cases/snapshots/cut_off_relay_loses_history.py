#!/usr/bin/env python3
"""A relay that was cut off from the other relays must have all history again once it reaches a relay that has it.

A tablet catches up by snapshot from depot-a, and then connects to depot-b, whose uplink is down. The uplink returns.
Observed: depot-b takes the tablet's snapshot and never fetches the blocks, so its change feed answers 410 from then on.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

set_up()
flags = ["--mdns=false"]
relay_a = Node("depot-a", "relay", initialize=True, flags=flags)
uplink = Link(relay_a)
relay_b = Node("depot-b", "relay", [uplink], flags=flags)
depot_link = Link(relay_b)
depot_link.set_enabled(False)
tablet = Node("tablet", peers=[relay_a, depot_link], flags=flags)
wait_for_convergence([relay_a, relay_b, tablet])
cursor = json.loads(relay_b.send("GET", "/v1/changes")[1].splitlines()[-1])["cursor"]
uplink.set_enabled(False)
tablet.kill()
relay_a.import_chain(generate_orders(700000, 1, key_count=20000))
tablet.start()
wait_for_convergence([relay_a, tablet])
require(tablet.get_counter("snapshots_installed") == 1, "set-up: the tablet took no snapshot")
depot_link.set_enabled(True)
wait_for_convergence([relay_b, tablet])
uplink.set_enabled(True)
time.sleep(60)
status = relay_b.get_status()
feed_status = relay_b.send("GET", f"/v1/changes?limit=1&since={cursor}")[0]
require(not status["history_incomplete"] and feed_status == 200,
        f"60 s after the uplink returned, depot-b has health {status['health']['code']}, pruned_blocks {status['pruned_blocks']}, "
        f"{sum(peer['connected'] for peer in status['peers'])} connected peers, and its feed answers {feed_status}")
