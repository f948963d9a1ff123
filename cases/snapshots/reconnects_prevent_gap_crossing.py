#!/usr/bin/env python3
"""A tablet must get the value of its relay's unreadable newest block by snapshot after about a minute, also if its link drops for 3 s every 40 s.

TEST_CONTROL=1 keeps the link up.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"

relay, = start_relays(1)
link = Link(relay)
tablet = Node("tablet", peers=[link])
wait_for_convergence([relay, tablet])
link.set_enabled(False)
relay.set_faults(withhold=[relay.put("order", "closed")["block"]], mode="lost")
start_time = time.monotonic()
for _ in range(4):
    link.set_enabled(True)
    if poll_until(lambda: tablet.get("order")[0] == 200, 40) is not None:
        break
    link.set_enabled(IS_CONTROL)
    time.sleep(3)
elapsed_s = time.monotonic() - start_time
log_message(f"elapsed: {elapsed_s:.0f} s,", describe_node(tablet))
finish_check([] if tablet.get("order")[0] == 200 else [f"the tablet lacks the write after {elapsed_s:.0f} s"])
