#!/usr/bin/env python3
"""A relay imports 5,000 changes of one key with batch_size=1. After that has returned, an offline tablet puts the key. All clocks are correct, so the later put must win.

Observed: each change is dated 1 ms after the last, and the import waits only for the first 0.5 s. TEST_CONTROL=1 imports 400 changes.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

KEY = "orders/1"
CHANGE_COUNT = 400 if os.environ.get("TEST_CONTROL") else 5000

relay, = start_relays(1)
tablet = Node("tablet", peers=[relay])
wait_for_convergence([relay, tablet])
tablet.call("PUT", "/v1/sync-mode", b'{"mode":"off"}')
time.sleep(0.3)
relay.call("POST", "/v1/import?batch_size=1", "".join(json.dumps({"key": KEY, "value": str(index)}) + "\n" for index in range(CHANGE_COUNT)).encode())
time.sleep(0.1)
tablet.put(KEY, "later")
tablet.call("PUT", "/v1/sync-mode", b'{"mode":"full"}')
wait_for_convergence([relay, tablet])
live = [(version["value"], version["time"]) for version in relay.call("GET", f"/v1/versions/{KEY}")["versions"]]
finish_check([] if live[0][0] == "later" else [f"an import wins against a put that began after its return: {live}"])
