#!/usr/bin/env python3
"""An offline tablet's patch loses to a later put. Another tablet runs the release 2bb644c.
Expected: it gives that value the same version as the relay. TEST_CONTROL=1 runs the current build on that tablet.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from documents import *
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
KEY = "orders/1"


def read_entry(node):
    entry = node.call("GET", f"/v1/kv?prefix={KEY}")
    return entry["value"], entry["version"]


relay, = start_relays(1)
tablet, reader = Node("tablet", peers=[relay]), Node("reader", peers=[relay], binary=BINARY if IS_CONTROL else build_release("2bb644c"))
relay.put(KEY, json.dumps({"status": "assigned"}))
wait_for_convergence([relay, tablet, reader])
set_sync_mode([tablet], "off")
patch_document(tablet, KEY, {"status": "completed"})
time.sleep(0.1)  # The put must be dated after the patch.
relay.put(KEY, json.dumps({"status": "cancelled"}))
set_sync_mode([tablet], "full")
wait_for_convergence([relay, tablet, reader])
(expected_value, expected_version), (value, version) = read_entry(relay), read_entry(reader)
require(value == expected_value and "cancelled" in str(value), f"set-up: the relay has {expected_value}, and the reader {value}")
finish_check([] if version == expected_version else [f"the reader has the version {version}, expected {expected_version}"])
