#!/usr/bin/env python3
"""A tablet completes an order offline. A bad put replaces the order and is reverted, and the tablet returns.
Expected: the order is completed. TEST_CONTROL=1 repeats the revert.
"""
import datetime, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from documents import *
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"


def get_start_time():
    """Returns a time that is after all earlier writes and before all later ones."""
    time.sleep(0.6)
    start_time = datetime.datetime.now(datetime.timezone.utc).isoformat()
    time.sleep(0.1)
    return start_time


relay, = start_relays(1)
revert = ["revert", "--data", relay.data_directory, "--author", relay.name, "--since"]
tablet = Node("tablet", peers=[relay])
relay.put("orders/1", json.dumps({"technician": "ana", "status": "assigned"}))
wait_for_convergence([relay, tablet])
set_sync_mode([tablet], "off")
patch_document(tablet, "orders/1", {"status": "completed"})
start_time = get_start_time()
relay.put("orders/1", json.dumps({"technician": "nobody", "status": "assigned"}))
run_cli(*revert, start_time)
set_sync_mode([tablet], "full")
wait_for_convergence([relay, tablet])
if IS_CONTROL:
    run_cli(*revert, start_time)
status = read_document(relay, "orders/1")[0]["status"]
finish_check([] if status == "completed" else [f"after the revert the status is {status}, expected completed"])
