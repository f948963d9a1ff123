#!/usr/bin/env python3
"""An offline tablet has a put that is then reverted. A tablet of the release 2bb644c patches the restored document, and the offline tablet then patches its own.
Expected: the relay has both patches, without the reverted value. TEST_CONTROL=1 runs the current build on both tablets.
"""
import datetime, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from documents import *
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
KEY = "orders/1"

relay, = start_relays(1)
tablet, old_tablet = Node("tablet", peers=[relay]), Node("old-tablet", peers=[relay], binary=BINARY if IS_CONTROL else build_release("2bb644c"))
relay.put(KEY, json.dumps({"technician": "ana", "status": "assigned"}))
start_time = datetime.datetime.now(datetime.timezone.utc).isoformat()
office = Node("office", peers=[relay])
wait_for_convergence([relay, office])
office.put(KEY, json.dumps({"technician": "nobody", "status": "assigned"}))
wait_for_convergence([relay, tablet, office])
set_sync_mode([tablet], "off")
run_cli("revert", "--data", relay.data_directory, "--author", office.name, "--since", start_time)
wait_for_convergence([relay, old_tablet])
patch_document(old_tablet, KEY, {"note": "urgent"})
wait_for_convergence([relay, old_tablet])
time.sleep(0.1)  # The offline patch must be dated after the other one.
patch_document(tablet, KEY, {"status": "completed"})
set_sync_mode([tablet], "full")
wait_for_convergence([relay, tablet])
expected, actual = {"technician": "ana", "status": "completed", "note": "urgent"}, read_document(relay, KEY)[0]
finish_check([] if actual == expected else [f"the relay has the technician {actual['technician']} in {actual}, expected {expected}"])
