#!/usr/bin/env python3
"""A wiped tablet that waits for an offline relay, with no timeout, must not be counted as "updating", which needs no attention.

The tablet refuses reads and writes until an operator acts, and neither /v1/fleet nor the metrics tell it from a normal catch-up.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

set_up()
flags = ["--mdns=false"]
relay_a = Node("depot-a", "relay", initialize=True, flags=flags)
relay_b = Node("depot-b", "relay", [relay_a], flags=flags)
tablet = Node("tablet", peers=[relay_a], flags=flags)
relay_a.put("orders/1/details", "pump")
wait_for_convergence([relay_a, relay_b, tablet])
time.sleep(2)
relay_b.kill()
tablet.kill()
shutil.rmtree(tablet.data_directory)
tablet.start()
time.sleep(60)
write_status = tablet.send("PUT", "/v1/kv/orders/1/progress", b"completed")[0]
is_updating = 'dagkv_fleet_devices{condition="updating"} 1' in relay_a.send("GET", "/metrics")[1].decode()
require(write_status == 200 or not is_updating, f"after 60 s a write gets {write_status}, awaited_devices is {tablet.get_status()['awaited_devices']}, and the condition is updating")
