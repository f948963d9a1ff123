#!/usr/bin/env python3
"""An idle tablet, which pings its relay every 40 s, loses its connection 32 s after a ping. Its health must be `reconnecting` for the first 30 s.

Observed: it goes from `current` straight to the warning `offline`, since the 30 s count from the last received byte. TEST_CONTROL=1 cuts 2 s after a ping.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

SILENCE_S = 2 if os.environ.get("TEST_CONTROL") else 32

relay, = start_relays(1)
link = Link(relay)
tablet = Node("tablet", peers=[link])
wait_for_convergence([relay, tablet])
time.sleep(45)
byte_count, receive_time = link.byte_count, time.monotonic()
while time.monotonic() - receive_time < SILENCE_S:
    require(time.monotonic() - START_TIME < 200, f"set-up: the link was never silent for {SILENCE_S} s")
    time.sleep(0.1)
    if link.byte_count != byte_count:
        byte_count, receive_time = link.byte_count, time.monotonic()
require(tablet.get_status()["health"]["code"] == "current", "set-up: the idle tablet is not current")
link.set_enabled(False)
time.sleep(1)
health = tablet.get_status()["health"]
finish_check([] if health["code"] == "reconnecting" else [f"1 s after the cut the health is {health['code']}/{health['severity']}, expected reconnecting/info"])
