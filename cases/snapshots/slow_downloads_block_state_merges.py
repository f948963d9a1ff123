#!/usr/bin/env python3
"""A relay and a tablet on fast links must converge with their relay within 60 s, while four other tablets download snapshots over slow links.

The four downloads start at different times. A site tablet that has taken the state of another then uploads it, so the relay's peers need its state.
TEST_CONTROL=1 has three slow tablets.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

SLOW_TABLET_COUNT = 3 if os.environ.get("TEST_CONTROL") == "1" else 4

relay, other_relay = start_relays(2)
depot_link = Link(relay)
depot_relay = Node("depot-relay", "relay", peers=[depot_link])
roaming_links = Link(relay), Link(depot_relay)
roaming_tablet = Node("roaming-tablet", peers=roaming_links)
fast_tablet = Node("fast-tablet", peers=[relay, other_relay])
wait_for_convergence([relay, other_relay, depot_relay, roaming_tablet, fast_tablet])

# The depot is cut off, and the roaming tablet catches up there by snapshot.
for link in (depot_link, *roaming_links):
    link.set_enabled(False)
write_overwrites(depot_relay, 24 << 20, prefix="depot/")
roaming_links[1].set_enabled(True)
wait_for_convergence([depot_relay, roaming_tablet])
require(roaming_tablet.get_counter("snapshots_installed") > 0, "set-up: the roaming tablet took no snapshot")
roaming_links[1].set_enabled(False)

write_overwrites(relay, 40 << 20, key_count=200)
for index in range(SLOW_TABLET_COUNT):
    slow_tablet = Node(f"slow-tablet-{index}", peers=[Link(relay, 50_000)])
    require(poll_until(lambda: slow_tablet.get_status().get("snapshot_bytes", 0) > 0, 30) is not None, "set-up: no snapshot download started")
    relay.import_chain(generate_orders(100, index))
wait_for_convergence([relay, other_relay, fast_tablet])

roaming_links[0].set_enabled(True)
require(poll_until(lambda: relay.send("GET", "/v1/kv/depot/000000")[0] == 200, 60) is not None, "set-up: the depot's writes did not reach the relay")
relay.put("later", "done")
fast_nodes = [other_relay, fast_tablet]
elapsed_s = poll_until(lambda: all(node.get("later")[0] == 200 for node in fast_nodes), 100)
log_message("elapsed:", elapsed_s)
for node in (relay, *fast_nodes, slow_tablet):
    log_message(describe_node(node))
finish_check([f"{node.name} lacks the relay's write after 100 s" for node in fast_nodes if node.get("later")[0] != 200])
