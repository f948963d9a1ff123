#!/usr/bin/env python3
"""After a revert, no value of the reverted device may be the winner, and an order must still be in a technician's index.

The keys follow docs/modelling.md. A dispatcher edits the schedule offline, and a bad device then reassigns the order in one batch.
Observed: the revert skips the schedule as "edited", so the bad value stays the winner, and it deletes that value's index key. The exit code is 0.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

set_up()
flags = ["--mdns=false"]
relay = Node("relay", "relay", initialize=True, flags=flags)
dispatcher, bad_device = Node("dispatcher", peers=[relay], flags=flags), Node("bad", peers=[relay], flags=flags)


def assign_order(node, technician, previous=None):
    operations = [{"key": "orders/1/schedule", "value": technician}, {"key": f"assigned/{technician}/1", "value": ""}]
    if previous:
        operations.append({"key": f"assigned/{previous}/1", "delete": True})
    node.call("POST", "/v1/batch", json.dumps({"operations": operations}).encode())
    time.sleep(0.05)


wait_for_convergence([relay, dispatcher, bad_device])
assign_order(dispatcher, "alice")
wait_for_convergence([relay, dispatcher, bad_device])
dispatcher.call("PUT", "/v1/sync-mode", b'{"mode":"off"}')
assign_order(dispatcher, "alice")
assign_order(bad_device, "nobody", previous="alice")
dispatcher.call("PUT", "/v1/sync-mode", b'{"mode":"full"}')
wait_for_convergence([relay, dispatcher, bad_device])
print(run_cli("revert", "--data", relay.data_directory, "--author", "bad", "--since", "1h"), end="")
technician, index_keys = relay.get("orders/1/schedule")[1], run_cli("scan", "--data", relay.data_directory, "assigned/").split()
require(technician == "alice" and "assigned/alice/1" in index_keys, f"after the revert, schedule is {technician!r} (expected 'alice'), and the index keys are {index_keys}")
