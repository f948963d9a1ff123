#!/usr/bin/env python3
"""In the fleet view, a disconnected device is `reconnecting` or `offline` unless its last health code ranks higher. `lost_writes` ranks higher, and
lasts until it is acknowledged, so it must stay when the tablet disconnects. TEST_CONTROL=1 keeps the tablet connected."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

relay, = start_relays(1)
link = Link(relay)
tablet = Node("tablet", peers=[link])
wait_for_convergence([relay, tablet])
link.set_enabled(False)
marker = os.urandom(64)
tablet.call("PUT", "/v1/kv/lost", marker)
for index in range(20):
    tablet.put(f"later/{index}", "acknowledged")
tablet.kill()
for directory, _, names in os.walk(tablet.data_directory):
    for name in names:
        with open(f"{directory}/{name}", "r+b") as file:
            if marker in (content := file.read()):
                file.seek(0)
                file.write(content.replace(marker, bytes(len(marker))))
tablet.start()
link.set_enabled(True)


def get_fleet_health():
    return next(device["health"] for device in map(json.loads, relay.send("GET", "/v1/fleet")[1].splitlines()) if device["name"] == tablet.name)


def list_condition_metrics():
    return [line for line in relay.send("GET", "/metrics")[1].decode().splitlines() if line.startswith("dagkv_fleet_devices") and not line.endswith(" 0")]


require(poll_until(lambda: get_fleet_health() == "lost_writes", 100) is not None, f"set-up: no lost write is reported: {describe_node(tablet)}")
log_message(list_condition_metrics())
link.set_enabled(os.environ.get("TEST_CONTROL") == "1")
failures = []
for delay_s in (3, 32):
    time.sleep(delay_s)
    require(tablet.get_status()["health"]["code"] == "lost_writes", "set-up: the tablet's own health code has changed")
    if (health := get_fleet_health()) != "lost_writes":
        failures.append(f"the fleet view has the health code {health!r} for the disconnected tablet, expected 'lost_writes'")
    log_message(list_condition_metrics())
finish_check(failures)
