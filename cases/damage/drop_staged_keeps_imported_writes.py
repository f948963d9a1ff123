#!/usr/bin/env python3
"""A wiped tablet exports and imports its own staged write, and another device then edits that key. drop-staged must remove the block,
since the tablet has written its key again. Otherwise each later export lists the old value, and its import overwrites the edit.

TEST_CONTROL=1 makes the edit after the drop.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

set_up()
relay = Node("relay", "relay", initialize=True)
tablet = Node("tablet", peers=[relay])
other = Node("other", peers=[relay])
wait_for_convergence([relay, tablet, other])
stop_node(other)
blocks = [tablet.put(f"orders/{index}", "open")["block"] for index in range(2)]
wait_for_convergence([relay, tablet])
wipe_node(tablet)
relay.set_faults(withhold=blocks[:1], mode="error")
tablet.start()
require(poll_until(lambda: tablet.get_status()["staged_blocks"] == 1, 60) is not None, "set-up: the tablet has not staged its write")
stop_node(relay)
tablet.call("POST", "/v1/force-ready")
tablet.call("POST", "/v1/import", tablet.send("GET", "/v1/staged")[1])
other.peers = [tablet.port]
other.start()
require(poll_until(lambda: other.get("orders/1")[1] == "open", 60) is not None, "set-up: the import has not replicated")
if os.environ.get("TEST_CONTROL"):
    tablet.call("DELETE", "/v1/staged")
other.put("orders/1", "done")
require(poll_until(lambda: tablet.get("orders/1")[1] == "done", 60) is not None, "set-up: the edit has not replicated")
result = tablet.call("DELETE", "/v1/staged")
time.sleep(6)
log_message(describe_node(tablet))
exported = tablet.send("GET", "/v1/staged")[1].decode().strip()
finish_check([f"drop-staged returned {result}, and the export still has the imported and superseded write {exported}"] if exported else [])
