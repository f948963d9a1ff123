#!/usr/bin/env python3
"""A put has a ticket of one relay, and is delayed. Its user gives up, and imports the key's old value on another relay, which is acknowledged.
When the put arrives, the key must keep the imported value.

TEST_CONTROL=1 imports a value that the key does not already have.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

KEY, IMPORTED_VALUE = "prices/valve", "11" if os.environ.get("TEST_CONTROL") == "1" else "10"

first, second = start_relays(2)
first.put(KEY, "10")
wait_for_convergence([first, second])
ticket = first.call("GET", "/v1/ticket")["ticket"]
second.call("POST", "/v1/import", (json.dumps({"key": KEY, "value": IMPORTED_VALUE}) + "\n").encode())
wait_for_convergence([first, second])
status = first.send("PUT", f"/v1/kv/{KEY}?ticket={ticket}", b"999")[0]
require(status in (200, 409), f"set-up: the put got {status}")
values = [version["value"] for version in first.call("GET", f"/v1/versions/{KEY}")["versions"]]
finish_check([] if values[0] == IMPORTED_VALUE else [f"the abandoned put got {status}, and the live versions are {values}, expected the later import's {IMPORTED_VALUE!r}"])
