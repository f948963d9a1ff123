#!/usr/bin/env python3
"""A relay is upgraded while its tablet still runs the third release. The fleet status must name that tablet as one that needs an upgrade,
the tablet must be told to upgrade, and its write of that period must reach the relay after its own upgrade."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *


def get_conditions():
    return {(device := json.loads(line))["name"]: device["condition"] for line in relay.send("GET", "/v1/fleet")[1].splitlines()}


old_binary = build_release("47eee03")
relay, = start_relays(1, binary=old_binary)
tablet = Node("tablet", peers=[relay], binary=old_binary)
wait_for_convergence([relay, tablet])
stop_node(relay)
relay.binary = BINARY
relay.start()
tablet.put("orders/1", "completed")
wait_until(lambda: get_conditions()["tablet"] == "needs_upgrade", 120, "the relay names the outdated tablet")
wait_until(lambda: "upgrade the older" in json.dumps(tablet.get_status()).lower(), 120, "the tablet is told to upgrade")
require(relay.get("orders/1")[0] == 404, "the relay has synced with the third release")
stop_node(tablet)
tablet.binary = BINARY
tablet.start()
wait_until(lambda: relay.get("orders/1")[1] == "completed", 60, "the write reaches the relay")
wait_until(lambda: get_conditions()["tablet"] != "needs_upgrade", 60, "the relay reports the upgrade")
finish_check([])
