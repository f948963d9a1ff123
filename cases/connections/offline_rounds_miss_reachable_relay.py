#!/usr/bin/env python3
"""Tablets that have been offline for minutes must converge within 60 s with any relay of a large fleet that becomes reachable.

All 40 relays are down for 150 s. Then one that is no seed returns, and takes a write.
Observed: an offline tablet tries only 5 of the known relays in each round of 10 to 20 s, so it needs up to 2 minutes to reach that one.
With TEST_CONTROL=1 the outage lasts 20 s.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))
RELAY_COUNT, TABLET_COUNT = 40, 10

set_up()
relays = [Node("relay-0", "relay", initialize=True, discovery=True)]
for index in range(1, RELAY_COUNT):
    relays.append(Node(f"relay-{index}", "relay", peers=relays[:2], discovery=True))
wait_for_convergence(relays)
tablets = [Node(f"tablet-{index}", peers=relays[:2], discovery=True) for index in range(TABLET_COUNT)]
wait_for_convergence([*relays, *tablets])
time.sleep(10)

for relay in relays:
    relay.kill()
time.sleep(20 if IS_CONTROL else 150)
returned_relay = relays[-1]
returned_relay.start()
returned_relay.put("order/1", "assigned")
start_time, elapsed_by_name = time.monotonic(), {}
while len(elapsed_by_name) < TABLET_COUNT and time.monotonic() - start_time < int(os.environ.get("TIMEOUT_S", 60)):
    for tablet in tablets:
        if tablet.get("order/1")[0] == 200:
            elapsed_by_name.setdefault(tablet.name, round(time.monotonic() - start_time, 1))
    time.sleep(0.5)
log_message("seconds until the write arrived:", sorted(elapsed_by_name.values()))
late_count = TABLET_COUNT - sum(elapsed_s <= 60 for elapsed_s in elapsed_by_name.values())
finish_check([f"{late_count} of {TABLET_COUNT} tablets lack the write of the reachable {returned_relay.name} after 60 s"] if late_count else [])
