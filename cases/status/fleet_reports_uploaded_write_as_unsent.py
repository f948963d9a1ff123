#!/usr/bin/env python3
"""A tablet whose write the relay has confirmed must not be listed with unreplicated_blocks above 0 after it disconnects.

The tablet writes offline, connects, waits until it is current with no unreplicated block, and sets the sync mode off, as a background job does.
Observed: the relay holds the write and lists the tablet as "Offline with unsent changes", the condition of the alert DagkvFleetOnlyCopy.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

set_up()
flags = ["--mdns=false"]
relay = Node("relay", "relay", initialize=True, flags=flags)
tablets = [Node(f"tablet-{index}", peers=[relay], flags=flags) for index in range(5)]
wait_for_convergence([relay, *tablets])
for tablet in tablets:
    tablet.call("PUT", "/v1/sync-mode", b'{"mode":"off"}')
    tablet.put(f"orders/{tablet.name}/progress", "completed")
    time.sleep(0.3)
    tablet.call("PUT", "/v1/sync-mode", b'{"mode":"full"}')
    run_cli("status", "--data", tablet.data_directory, "--until-current")
    require(tablet.get_status()["unreplicated_blocks"] == 0 and relay.get(f"orders/{tablet.name}/progress")[0] == 200, "set-up: the write is not on the relay")
    tablet.call("PUT", "/v1/sync-mode", b'{"mode":"off"}')
time.sleep(35)
devices = [json.loads(line) for line in relay.send("GET", "/v1/fleet")[1].splitlines()]
names = [device["name"] for device in devices if device["unreplicated_blocks"]]
print([line for line in relay.send("GET", "/metrics")[1].decode().splitlines() if line.startswith("dagkv_fleet") and not line.endswith(" 0")])
require(not names, f"the relay has every write, and lists {names} with unreplicated_blocks above 0")
