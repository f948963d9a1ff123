#!/usr/bin/env python3
"""A tablet that took a snapshot from two partitioned relays must sync with the healthy relays, or must not report 'current'."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
majority = start_relays(2)
links = [Link(relay) for relay in majority]
minority = [Node("minority-0", "relay", peers=links)]
minority.append(Node("minority-1", "relay", peers=[minority[0], *links]))
write_overwrites(majority[0], 24 << 20)
wait_for_convergence([*majority, *minority])
for link in links:
    link.set_enabled(False)
minority[0].put("from-minority", "1")
tablet = Node("tablet", peers=minority)
wait_for_convergence([*minority, tablet])
stop_node(tablet)
for index in range(20):
    majority[0].put("from-majority", str(index))
tablet.peers = [relay.port for relay in majority]
tablet.start()
tablet.put("from-tablet", "1")
elapsed_s = poll_until(lambda: tablet.get("from-majority")[0] == majority[0].get("from-tablet")[0] == 200, 70)
for node in (tablet, majority[0]):
    log_message(node.get("from-majority")[0], node.get("from-tablet")[0], describe_node(node))
finish_check([] if elapsed_s is not None else ["no write crossed in either direction; the tablet reports " + tablet.get_status()["health"]["code"]])
