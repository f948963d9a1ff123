#!/usr/bin/env python3
"""A dispatcher patches an order's priority, a faulty tablet deletes the order, and the tombstone is purged. A technician who patched the status
offline, before the delete, then returns. A revert of the faulty tablet must restore the order with both patches, as it does without the purge.

TEST_CONTROL=1 keeps the tombstone.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
KEY = "orders/1"
PATH = f"/v1/documents/{KEY}"

relay, = start_relays(1, flags=[] if IS_CONTROL else ["--tombstone-retention", "2s"])
technician, faulty = Node("technician", peers=[relay]), Node("faulty", peers=[relay])
nodes = [relay, technician, faulty]
relay.put(KEY, '{"status":"open","priority":"low"}')
wait_for_convergence(nodes)
technician.call("PUT", "/v1/sync-mode", b'{"mode":"off"}')
time.sleep(0.3)
technician.call("PATCH", PATH, b'{"status":"done"}')
relay.call("PATCH", PATH, b'{"priority":"urgent"}')
wait_for_convergence([relay, faulty])
faulty.delete(KEY)
wait_for_convergence([relay, faulty])
if not IS_CONTROL:
    wait_until(lambda: "ETag" not in relay.send("GET", f"/v1/kv/{KEY}")[2], 90, "set-up: the purge")
technician.call("PUT", "/v1/sync-mode", b'{"mode":"full"}')
wait_for_convergence(nodes)

output = run_cli("revert", "--data", relay.data_directory, "--author", "faulty", "--since", "1h")
actual, expected = relay.call("GET", PATH), {"status": "done", "priority": "urgent"}
finish_check([] if actual == expected else [f"the revert printed {output.splitlines()[0]!r}, and the order is {actual}, expected {expected}"])
