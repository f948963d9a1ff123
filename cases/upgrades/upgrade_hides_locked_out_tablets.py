#!/usr/bin/env python3
"""After the relays are upgraded as CHANGELOG.md says, the fleet status must list the tablets that still run the first release.

Observed: the verdict is "All 2 devices are up to date", while the tablet cannot upload its write.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

old_binary = build_release("fbfa372")
set_up(binary=old_binary)
options = {"flags": ["--mdns=false"], "binary": old_binary}
relay_a = Node("depot-a", "relay", initialize=True, **options)
relay_b = Node("depot-b", "relay", [relay_a], **options)
tablet = Node("tablet", peers=[relay_a, relay_b], **options)
wait_for_convergence([relay_a, relay_b, tablet])
for relay in (relay_a, relay_b):
    relay.kill()
    relay.binary = BINARY
    relay.start()
tablet.put("orders/1/progress", "completed")
time.sleep(35)
names = [json.loads(line)["name"] for line in relay_a.send("GET", "/v1/fleet")[1].splitlines()]
require("tablet" in names or relay_a.get("orders/1/progress")[0] == 200,
        f"the tablet has {tablet.get_status()['unreplicated_blocks']} unreplicated write, and the fleet status lists only {names}")
