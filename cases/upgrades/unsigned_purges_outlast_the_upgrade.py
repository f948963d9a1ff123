#!/usr/bin/env python3
"""A relay of the third release purges a deleted key, which an offline tablet still has, and prunes the purge. After the upgrade, that tablet must lose the key
and upload its write. A later, signed purge must then reach it through another tablet."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *


def is_purged(node: Node, key: str) -> bool:
    return "ETag" not in node.send("GET", f"/v1/kv/{key}")[2]


def has_pruned_log(node: Node) -> bool:
    status = node.get_status()
    return status["pruned_blocks"] == status["merged_blocks"]


old_binary = build_release("47eee03")
relay, = start_relays(1, binary=old_binary, flags=["--tombstone-retention", "2s", "--retention-age", "2s"])
gateway = Node("gateway", peers=[relay], binary=old_binary)
relay_link, site_link = Link(relay), Link(gateway)
site_link.set_enabled(False)
tablet = Node("tablet", peers=[relay_link, site_link], binary=old_binary)
nodes = [relay, gateway, tablet]
for key in "first", "second":
    relay.put(key, "open")
wait_for_convergence(nodes)
relay_link.set_enabled(False)
tablet.put("report", "done")
relay.delete("first")
wait_until(lambda: is_purged(gateway, "first") and has_pruned_log(relay), 90, "set-up: the relay purges the key, and prunes the purge")
for node in nodes:
    stop_node(node)
    node.binary = BINARY
for node in nodes:
    node.start()
relay_link.set_enabled(True)
wait_for_convergence(nodes)
failures = [f"{node.name} has the purged key, or lacks the offline write" for node in nodes if not is_purged(node, "first") or node.get("report")[1] != "done"]

relay_link.set_enabled(False)
relay.delete("second")
wait_until(lambda: is_purged(gateway, "second"), 90, "the upgraded relay purges the second key")
site_link.set_enabled(True)
wait_until(lambda: is_purged(tablet, "second"), 90, "the signed purge reaches the tablet through the gateway")
finish_check(failures)
