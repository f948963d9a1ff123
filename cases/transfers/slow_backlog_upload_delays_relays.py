#!/usr/bin/env python3
"""Two tablets each forward a different backlog to a different relay at 20 kB/s. Unrelated writes must pass between the relays without waiting for them.

TEST_CONTROL=1 keeps the tablets' links cut.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from uploads import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"

relays = start_relays(3)
uplinks = [Uplink(relay, 20_000) for relay in relays[:2]]
gateways = [Node(f"gateway-{index}", peers=[uplink]) for index, uplink in enumerate(uplinks)]
writers = [Node(f"writer-{index}", peers=[gateway]) for index, gateway in enumerate(gateways)]
wait_for_convergence(relays + gateways + writers)
for uplink in uplinks:
    uplink.set_enabled(False)
for gateway, writer in zip(gateways, writers):
    writer.import_chain({"key": f"{writer.name}/{index}", "value": make_random_text(900_000 if index == 400 else 600)} for index in range(8000))
    wait_for_convergence([gateway, writer])
for uplink, gateway in zip(uplinks, gateways):
    uplink.set_enabled(not IS_CONTROL)
    gateway.call("POST", "/v1/network-changed")
finish_check(check_write_latency(relays, duration_s=60, limit_s=4))
