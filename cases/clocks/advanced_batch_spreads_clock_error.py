#!/usr/bin/env python3
"""A device whose clock is 0.45 s ahead writes one key. A relay's batch writes that key and a second one. Another client reads the batch and puts the second key.
After that put has returned, an offline tablet puts the key too. Both have correct clocks, so the tablet's later put must win.

Observed: the first put inherits the advanced time of the batch, and returns without a wait. TEST_CONTROL=1 gives the device a correct clock.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
KEY = "orders/2"

relay, = start_relays(1)
tablet = Node("tablet", peers=[relay])
wait_for_convergence([relay, tablet])
tablet.call("PUT", "/v1/sync-mode", b'{"mode":"off"}')
time.sleep(0.3)
import_concurrent_writes(relay, [("fast-tablet", "orders/1", b"open")], int(time.time() * 1000) + (0 if IS_CONTROL else 450))
body = json.dumps({"operations": [{"key": key, "value": "assigned"} for key in ("orders/1", KEY)]}).encode()
batch = threading.Thread(target=relay.call, args=("POST", "/v1/batch", body))
batch.start()
require(poll_until(lambda: relay.get(KEY)[0] == 200, 10, 0.005) is not None, "set-up: the batch is not visible")
relay.put(KEY, "earlier")
time.sleep(0.1)
tablet.put(KEY, "later")
batch.join()
tablet.call("PUT", "/v1/sync-mode", b'{"mode":"full"}')
wait_for_convergence([relay, tablet])
value = relay.get(KEY)[1]
finish_check([] if value == "later" else [f"a key that the fast device never wrote has the value {value!r}, expected 'later'"])
