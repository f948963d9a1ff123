#!/usr/bin/env python3
"""A relay and a tablet are cut off from two other relays, and both get the same backlog. When the links return, each of the other relays must
receive at most 1.1 copies of each block, over all rounds.

TEST_CONTROL=1 keeps the tablet's links to those relays cut.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
ROUND_COUNT, BLOCK_COUNT = 4, 1200

root, second = start_relays(2)
relay_links, tablet_links = ([Link(relay, rate_bytes_per_s=2 << 20) for relay in (root, second)] for _ in range(2))
site = Node("site", "relay", peers=relay_links)
tablet = Node("tablet", peers=[*tablet_links, site])
nodes = [root, second, site, tablet]
wait_for_convergence(nodes)
for round_index in range(ROUND_COUNT):
    for link in relay_links + tablet_links:
        link.set_enabled(False)
    time.sleep(3)
    site.import_chain({"key": f"photos/{index % 8}", "value": os.urandom(4000).hex()} for index in range(BLOCK_COUNT))
    wait_for_convergence([site, tablet])
    for link in relay_links + ([] if IS_CONTROL else tablet_links):
        link.set_enabled(True)
    for node in (site, tablet):
        node.call("POST", "/v1/network-changed")
    wait_for_convergence(nodes)
    time.sleep(2)
    log_message("duplicates:", [node.get_counter("blocks_duplicate") for node in nodes])
copies = {relay.name: 1 + relay.get_counter("blocks_duplicate") / (ROUND_COUNT * BLOCK_COUNT) for relay in (root, second)}
finish_check([f"{name} received {count:.2f} copies of each block, expected at most 1.1" for name, count in copies.items() if count > 1.1])
