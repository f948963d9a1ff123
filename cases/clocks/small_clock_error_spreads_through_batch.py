#!/usr/bin/env python3
"""docs/concepts.md: a wrong clock affects only the keys that the device writes, also when a later batch includes one of them.

A tablet whose clock is 50 s ahead writes one key; a CAR import stands for it. A dispatcher's batch then includes that key and a second one.
Two seconds later, an offline technician edits the second key. Both have correct clocks, so the technician's edit must win.
TEST_CONTROL=1 puts the tablet's clock one hour ahead.
Observed: a lead of under 60 s moves the time of the whole batch, so the earlier edit wins.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

CLOCK_OFFSET_MS = 3600_000 if os.environ.get("TEST_CONTROL") else 50_000
flags = ["--mdns=false"]
relay, = start_relays(1, flags=flags)
technician = Node("technician", peers=[relay], flags=flags)
wait_for_convergence([relay, technician])
technician.call("PUT", "/v1/sync-mode", b'{"mode":"off"}')
import_concurrent_writes(relay, [("other-tablet", "orders/1/progress", b"en_route")], time_ms=int(time.time() * 1000) + CLOCK_OFFSET_MS)
relay.call("POST", "/v1/batch", json.dumps({"operations": [{"key": f"orders/{number}/progress", "value": "postponed"} for number in (1, 2)]}).encode())
time.sleep(2)
technician.put("orders/2/progress", "completed")
technician.call("PUT", "/v1/sync-mode", b'{"mode":"full"}')
wait_for_convergence([relay, technician])
versions = [(version["value"], version["time"]) for version in relay.call("GET", "/v1/versions/orders/2/progress")["versions"]]
finish_check([f"the versions of orders/2/progress are {versions}, expected the winner 'completed'"] if versions[0][0] != "completed" else [])
