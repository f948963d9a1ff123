#!/usr/bin/env python3
"""All clocks are correct. A tablet imports 40,000 readings of one key, one block each, and 4 s later writes a faulty value to another key.
A revert from just before the faulty write must keep the last reading. TEST_CONTROL=1 imports 400 readings."""
import datetime
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

READING_COUNT = 400 if os.environ.get("TEST_CONTROL") == "1" else 40000
relay, = start_relays(1)
tablet = Node("tablet", peers=[relay])
wait_for_convergence([relay, tablet])
tablet.import_chain({"key": "meter", "value": str(index + 1)} for index in range(READING_COUNT))
time.sleep(3)
since = datetime.datetime.now(datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")
time.sleep(1)
tablet.put("orders/1", "faulty")
wait_for_convergence([relay, tablet])
run_cli("revert", "--data", relay.data_directory, "--author", "tablet", "--since", since)
require(relay.get("orders/1")[0] == 404, "set-up: the faulty write was not reverted")
value = relay.get("meter")[1]
finish_check([] if value == str(READING_COUNT) else [f"revert --since {since} undid writes that had returned before that time: "
                                                     f"meter is {value!r}, expected '{READING_COUNT}'"])
