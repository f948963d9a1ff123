#!/usr/bin/env python3
"""A consumer reads the change feed of an upgraded relay up to a patch whose key has a later patch, and continues on a relay of the fourth release.

Expected: that relay accepts the cursor. TEST_CONTROL=1 upgrades it too."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from documents import patch_document, set_sync_mode

relay, = start_relays(1)
other_relay = Node("other", "relay", peers=[relay], binary=BINARY if os.environ.get("TEST_CONTROL") == "1" else build_release("2bb644c"))
tablet = Node("tablet", peers=[relay])
relay.put("orders/1", '{"status":"open"}')
wait_for_convergence([relay, other_relay, tablet])
set_sync_mode([tablet], "off")
patch_document(tablet, "orders/1", {"status": "completed"})
patch_document(relay, "orders/1", {"priority": "urgent"})
set_sync_mode([tablet], "full")
wait_for_convergence([relay, other_relay, tablet])
patch_document(relay, "orders/1", {"note": "later"})
wait_for_convergence([relay, other_relay, tablet])

status, content, _ = relay.send("GET", "/v1/changes?limit=3")
require(status == 200, f"set-up: the feed answers {status}")
cursor = json.loads(content.splitlines()[-1])["cursor"]
status, content, _ = other_relay.send("GET", f"/v1/changes?since={cursor}")
require(status == 200, f"FAULT: the other relay answers {status}, expected 200: {content.decode().strip()}")
