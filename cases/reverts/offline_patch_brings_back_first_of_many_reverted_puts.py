#!/usr/bin/env python3
"""An offline tablet has the first of 70 bad puts. All are reverted, and the tablet then patches another member.
Expected: the reverted value does not return. TEST_CONTROL=1 has only two puts.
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
start_time = get_start_time()
relay.put("orders/1", json.dumps({"technician": "nobody", "status": "assigned"}))
wait_for_convergence([relay, tablet])
set_sync_mode([tablet], "off")
for index in range(1 if IS_CONTROL else 69):
    relay.put("orders/1", json.dumps({"technician": f"nobody {index}", "status": "assigned"}))
run_cli(*revert, start_time)
time.sleep(0.1)  # The patch must be dated after the revert.
patch_document(tablet, "orders/1", {"status": "completed"})
set_sync_mode([tablet], "full")
wait_for_convergence([relay, tablet])
technician = read_document(relay, "orders/1")[0]["technician"]
finish_check([] if technician == "ana" else [f"after the revert the technician is {technician}, expected ana"])
