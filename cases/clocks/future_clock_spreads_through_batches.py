#!/usr/bin/env python3
"""docs/concepts.md: a wrong clock affects only the keys that the device writes. The CAR import stands for a tablet in 2099."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
relays = start_relays(2)
import_concurrent_writes(relays[0], [("tablet-2099", "touched", b"1")], time_ms=4070908800000)
wait_for_convergence(relays)
stop_node(relays[1])
relays[0].call("POST", "/v1/batch", json.dumps({"operations": [{"key": "touched", "value": "2"}, {"key": "unrelated", "value": "earlier"}]}).encode())
stop_node(relays[0])
relays[1].start()
time.sleep(2)
relays[1].put("unrelated", "later")
relays[0].start()
wait_for_convergence(relays)
versions = relays[0].call("GET", "/v1/versions/unrelated")["versions"]
log_message(versions)
finish_check([f"key 'unrelated' has winner 'earlier' with time {versions[0]['time']}"] if versions[0]["value"] != "later" else [])
