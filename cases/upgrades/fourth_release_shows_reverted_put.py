#!/usr/bin/env python3
"""An offline tablet patches a put that is then reverted. Another tablet runs the release 2bb644c.
Expected: it reads the same document as the relay. TEST_CONTROL=1 runs the current build on that tablet.
"""
import datetime, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from documents import *
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
KEY = "orders/1"

relay, = start_relays(1)
tablet, reader = Node("tablet", peers=[relay]), Node("reader", peers=[relay], binary=BINARY if IS_CONTROL else build_release("2bb644c"))
relay.put(KEY, json.dumps({"technician": "ana", "status": "assigned"}))
start_time = datetime.datetime.now(datetime.timezone.utc).isoformat()
office = Node("office", peers=[relay])
wait_for_convergence([relay, office])
office.put(KEY, json.dumps({"technician": "nobody", "status": "assigned"}))
wait_for_convergence([relay, tablet, office])
set_sync_mode([tablet], "off")
run_cli("revert", "--data", relay.data_directory, "--author", office.name, "--since", start_time)
time.sleep(0.1)  # The patch must be dated after the revert.
patch_document(tablet, KEY, {"status": "completed"})
set_sync_mode([tablet], "full")
wait_for_convergence([relay, tablet, reader])
expected, actual = read_document(relay, KEY)[0], read_document(reader, KEY)[0]
require(expected == {"technician": "ana", "status": "completed"}, f"set-up: the relay reads {expected}")
finish_check([] if actual == expected else [f"the reader has the technician {actual['technician']}, expected ana"])
