#!/usr/bin/env python3
"""A put has a ticket of a tablet, and is delayed. The tablet goes offline. Its user gives up, and imports the key's old value on the relay,
which is acknowledged. The put arrives 6 s later. After the tablet has returned, the imported value must be live.

TEST_CONTROL=1 imports with overwrite=true.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from documents import list_versions, set_sync_mode

KEY, QUERY = "prices/valve", "?overwrite=true" if os.environ.get("TEST_CONTROL") == "1" else ""

relay, = start_relays(1)
tablet = Node("tablet", peers=[relay])
relay.put(KEY, "10")
wait_for_convergence([relay, tablet])
set_sync_mode([tablet], "off")
ticket = tablet.call("GET", "/v1/ticket")["ticket"]
relay.call("POST", f"/v1/import{QUERY}", (json.dumps({"key": KEY, "value": "10"}) + "\n").encode())
time.sleep(6)
status = tablet.send("PUT", f"/v1/kv/{KEY}?ticket={ticket}", b"999")[0]
require(status in (200, 409), f"set-up: the put got {status}")
set_sync_mode([tablet], "full")
wait_for_convergence([relay, tablet])
values = [version["value"] for version in list_versions(relay, KEY)]
finish_check([] if "10" in values else [f"the live versions are {values}, expected the later import's '10' among them"])
