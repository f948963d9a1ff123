#!/usr/bin/env python3
"""A tablet of the first release that is behind merges a pruned tablet's state by finish-upgrade, and that tablet then takes its state.
Once both have met a relay with all history, all three must have the same merged_blocks."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "lib"))
import namespace  # noqa: F401
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
first_binary = build_release("fbfa372")
set_up(first_binary)
relay = Node("relay", "relay", initialize=True, binary=first_binary)
pruned_link, tablet_link = Link(relay), Link(relay)
pruned = Node("pruned", peers=[pruned_link], binary=first_binary)
site_link = Link(pruned)
site_link.set_enabled(False)
tablet = Node("tablet", peers=[tablet_link, site_link], binary=first_binary)
nodes = [relay, pruned, tablet]
relay.put("order", "old")
wait_for_convergence(nodes)
tablet_link.set_enabled(False)
write_overwrites(relay, 64 << 20)
wait_for_convergence([relay, pruned])
pruned_link.set_enabled(False)
pruned.flags = ["--retention-bytes", str(8 << 20)]
for node in nodes:
    stop_node(node)
    node.binary = BINARY
    node.start()
wait_until(lambda: pruned.get_status()["pruned_blocks"], 60, "set-up: a tablet prunes")
stop_node(relay)
sender = Node("sender", peers=[pruned])
wait_for_convergence([pruned, sender])
stop_node(pruned)
site_link.target_port = sender.port
site_link.set_enabled(True)
tablet.call("POST", "/v1/network-changed")
wait_until(lambda: tablet.get_status()["health"]["code"] == "upgrade_needs_relay", 120, "set-up: the tablet refuses the state")
if not IS_CONTROL:
    tablet.call("POST", "/v1/finish-upgrade")
    wait_until(lambda: tablet.get_status()["inexact"], 120, "set-up: the tablet merges the state")
    wait_for_convergence([tablet, sender])
relay.start()
tablet_link.set_enabled(True)
tablet.call("POST", "/v1/network-changed")
nodes = [relay, tablet, sender]
wait_until(lambda: not any(node.get_status()["inexact"] for node in nodes), 120, "set-up: the tablets become exact")
wait_for_convergence(nodes)
counts = {node.name: node.get_status()["merged_blocks"] for node in nodes}
finish_check([f"equal histories have the counts {counts}"] if len(set(counts.values())) > 1 else [])
