#!/usr/bin/env python3
"""The fleet view must give a connected tablet's lag relative to the fleet, and not to the relay that reports it.

relay-1 has a slow uplink and falls about 30,000 blocks behind relay-0. A tablet reaches only relay-1.
Observed: relay-0 lists that tablet with lag_blocks near 0 and the health `current`, which is the condition "Up to date". Expected: over 15,000, "Far behind".
With TEST_CONTROL=1 the tablet itself is behind the slow link to relay-0.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))
FAR_BEHIND_BLOCKS = 15_000

[relay] = start_relays(1)
relay_link, tablet_link = Link(relay), Link(relay)
slow_relay = Node("relay-1", "relay", peers=[relay_link])
tablet = Node("tablet", peers=[tablet_link if IS_CONTROL else slow_relay])
wait_for_convergence([relay, slow_relay, tablet])
relay_link.rate = tablet_link.rate = 20_000
relay.import_chain({"key": f"order/{index}", "value": make_random_text(300)} for index in range(32_000))
time.sleep(40)
lag_blocks = relay.get_status()["merged_blocks"] - tablet.get_status()["merged_blocks"]
require(lag_blocks > FAR_BEHIND_BLOCKS, f"set-up: the tablet lacks only {lag_blocks} blocks")
devices = {device["name"]: device for device in map(json.loads, relay.send("GET", "/v1/fleet")[1].splitlines())}
log_message(devices)
device = devices["tablet"]
finish_check([f"the tablet lacks {lag_blocks} blocks of relay-0, which lists it with lag_blocks {device['lag_blocks']} and the health {device['health']}"]
             if device["lag_blocks"] <= FAR_BEHIND_BLOCKS else [])
