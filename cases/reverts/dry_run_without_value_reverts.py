#!/usr/bin/env python3
"""A revert with the query parameter dry_run and no value must write nothing: it is either a dry run or a 400. TEST_CONTROL=1 sends dry_run=true."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

relay, = start_relays(1)
failures = []
for index, parameter in enumerate(["dry_run=true"] if os.environ.get("TEST_CONTROL") == "1" else ["dry_run", "dry_run="]):
    key = f"order/{index}"
    relay.put(key, "open")
    status, body, _ = relay.send("POST", f"/v1/revert?author={relay.name}&since=1h&prefix={key}&{parameter}")
    if relay.get(key) != (200, "open"):
        failures.append(f"the revert with {parameter!r} returned {status} {body.decode().strip()}, and GET {key} now returns {relay.get(key)[0]}")
finish_check(failures)
