#!/usr/bin/env python3
"""One unreadable block on one tablet must not void the change feed of every relay.

A tablet writes twice offline, and its first block becomes unreadable (/debug/faults, mode "lost"). The relays then take a snapshot.
Expected: with gaps=true, every relay still serves the back office's cursor with the later writes, and the earlier history of an unrelated order.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

set_up()
flags = ["--mdns=false"]
relay_a = Node("depot-a", "relay", initialize=True, flags=flags)
relay_b = Node("depot-b", "relay", [relay_a], flags=flags)
tablet = Node("tablet", peers=[relay_a], flags=flags)
nodes = [relay_a, relay_b, tablet]
wait_for_convergence(nodes)
for status in ("en_route", "completed"):
    relay_a.put("orders/1/progress", status)
wait_for_convergence(nodes)
cursor = json.loads(relay_a.send("GET", "/v1/changes")[1].splitlines()[-1])["cursor"]
tablet.call("PUT", "/v1/sync-mode", b'{"mode":"off"}')
lost_block = tablet.put("orders/2/notes/a", "first")["block"]
tablet.put("orders/2/progress", "completed")
tablet.set_faults(withhold=[lost_block], mode="lost")
tablet.call("PUT", "/v1/sync-mode", b'{"mode":"full"}')
print("converged after", round(wait_for_convergence(nodes, 180)), "s")
relay_a.put("orders/1/progress", "invoiced")
wait_for_convergence(nodes)
for relay in relay_a, relay_b:
    for query, expected_values in (f"since={cursor}", (b"completed", b"invoiced")), ("prefix=orders/1/", (b"en_route", b"completed", b"invoiced")):
        status, body, _ = relay.send("GET", f"/v1/changes?gaps=true&{query}")
        require(status == 200 and all(value in body for value in expected_values), f"{relay.name} answers {query[:16]} with {status}: {body[:120]}")
