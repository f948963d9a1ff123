#!/usr/bin/env python3
"""A tablet with staged blocks of the first release merges a pruned tablet's state by finish-upgrade. That state has overwritten some of their keys, and shows the last staged writes.
The export of staged writes must be empty, since an import of those merged writes would overwrite newer values."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "lib"))
import namespace  # noqa: F401
from faults import *


def write_orders(value: str, count: int) -> list[str]:
    return [relay.put(f"orders/{index % 30}", f"{value} {index}")["block"] for index in range(count)]


first_binary = build_release("fbfa372")
set_up(first_binary)
relay = Node("relay", "relay", initialize=True, binary=first_binary)
pruned_link, tablet_link = Link(relay), Link(relay)
pruned = Node("pruned", peers=[pruned_link], binary=first_binary)
site_link = Link(pruned)
site_link.set_enabled(False)
tablet = Node("tablet", peers=[tablet_link, site_link], binary=first_binary)
nodes = [relay, pruned, tablet]
wait_for_convergence(nodes)
pruned_link.set_enabled(False)
tablet_link.set_enabled(False)
blocks = write_orders("old", 60)
relay.set_faults(withhold=[blocks[5], blocks[50]], mode="error")
tablet_link.set_enabled(True)
wait_until(lambda: tablet.get_status()["staged_blocks"] > 40, 60, "set-up: the tablet stages blocks")
tablet_link.set_enabled(False)
relay.set_faults()
pruned_link.set_enabled(True)
write_orders("new", 10)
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
tablet.call("POST", "/v1/finish-upgrade")
wait_until(lambda: tablet.get_counter("snapshots_installed") and tablet.get_status()["staged_blocks"] == 0, 120, "set-up: the tablet merges the state")
require(tablet.get_status()["inexact"], "set-up: the tablet is exact")
exported_count = len(tablet.send("GET", "/v1/staged")[1].splitlines())
finish_check([f"the export has {exported_count} merged writes: {describe_node(tablet)}"] if exported_count else [])
