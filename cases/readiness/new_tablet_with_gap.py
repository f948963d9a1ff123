#!/usr/bin/env python3
"""A device that has never served data must become ready on the gap-free history, while a later block is unreachable."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
relay, = start_relays(1)
blocks = [relay.put(f"order/{index}", "open")["block"] for index in range(10)]
relay.set_faults(withhold=[blocks[7]], mode="error")
tablet = Node("tablet", peers=[relay])
elapsed_s = poll_until(lambda: tablet.get("order/6")[0] == 200, 15)
require(elapsed_s is not None, "FAULT: no read after 15 s: " + describe_node(tablet))
require(tablet.get("order/8")[0] == 404, "FAULT: a write above the gap is visible")
tablet.put("order/10", "open")
print(f"ready after {elapsed_s:.1f} s")
