#!/usr/bin/env python3
"""A relay of release caf0db8 imports 40,000 readings of one key, which raises the times of their blocks, and later writes a faulty value to another key.
After the upgrade, a revert from just before the faulty write must keep the last reading. TEST_CONTROL=1 writes with this release."""
import datetime
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

READING_COUNT = 40000
set_up()
relay = Node("relay", "relay", initialize=True, binary=BINARY if os.environ.get("TEST_CONTROL") == "1" else build_release("caf0db8"))
relay.import_chain({"key": "meter", "value": str(index + 1)} for index in range(READING_COUNT))
time.sleep(1.1)
since = datetime.datetime.now(datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")
relay.put("orders/1", "faulty")
stop_node(relay)
relay.binary = BINARY
relay.start()
results = [json.loads(line) for line in relay.send("POST", f"/v1/revert?author=relay&since={since}")[1].splitlines()]
require(relay.get("orders/1")[0] == 404, "set-up: the faulty write was not reverted")
value = relay.get("meter")[1]
finish_check([] if value == str(READING_COUNT) else [f"the revert since {since} returned {results}, and meter is {value!r}, expected '{READING_COUNT}'"])
