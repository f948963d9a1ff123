#!/usr/bin/env python3
"""A relay's clock is a day ahead when a tablet with an unreplicated write loses its connection. NTP then corrects the clock.

Expected: 30 s later the fleet view lists the tablet as "only_copy", and among the devices that have been silent for 20 s.
TEST_CONTROL=1 has the correct clock throughout.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from clocks import create_clock_launcher, set_clock_offset
from documents import *
from faults import *

CLOCK_OFFSET_S = 0 if os.environ.get("TEST_CONTROL") == "1" else 86400


def get_tablet_row(query=""):
    """Returns {} if the fleet view omits the tablet."""
    rows = map(json.loads, relay.send("GET", "/v1/fleet" + query)[1].splitlines())
    return next((row for row in rows if row["name"] == tablet.name), {})


set_up()
relay = Node("relay", "relay", initialize=True, autostart=False)
relay.binary = create_clock_launcher(CLOCK_OFFSET_S)
relay.start()
tablet = Node("tablet", peers=[relay])
wait_for_convergence([relay, tablet])
set_sync_mode([tablet], "off")
tablet.set_faults(withhold=[tablet.put("orders/1", "completed")["block"]], mode="stall")
set_sync_mode([tablet], "full")
require(poll_until(lambda: get_tablet_row().get("unreplicated_blocks"), 15) is not None, "set-up: the relay does not know of the write")
tablet.kill()
require(poll_until(lambda: not get_tablet_row()["is_connected"], 10) is not None, "set-up: the tablet stays connected")
set_clock_offset(relay, 0)

poll_until(lambda: get_tablet_row()["condition"] == "only_copy", 45)
condition = get_tablet_row()["condition"]
failures = [] if get_tablet_row("?stale=20s") else ["stale=20s omits the tablet"]
finish_check(failures + ([] if condition == "only_copy" else [f"the condition is {condition!r} after 45 s of silence, expected 'only_copy'"]))
