#!/usr/bin/env python3
"""Declares an index with a space after the comma between its two JSON Pointers. The node must refuse the declaration,
or the query of the documents' example must find the order.

TEST_CONTROL=1 omits the space.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

SEPARATOR = "," if os.environ.get("TEST_CONTROL") == "1" else ", "

set_up()
relay = Node("relay", "relay", initialize=True, autostart=False, flags=["--index", f"jobs:orders/:/assignment/technician{SEPARATOR}/assignment/day"])
try:
    relay.start()
except SystemExit:
    require(relay.process.poll() is not None and "index" in read_log(relay), "set-up: the node did not start")
    finish_check([])
relay.put("orders/1", '{"assignment":{"technician":"ana","day":"2027-01-09"}}')
output = run_cli("scan", "--data", relay.data_directory, "--index", "jobs", "--equal", '"ana"', "--from", '"2027-01-08"', "--to", '"2027-01-14"', "--json")
keys = [json.loads(line)["key"] for line in output.splitlines()]
finish_check([] if keys == ["orders/1"] else [f"the node accepts the declaration, and the query lists {keys}, expected ['orders/1'] or a refused start"])
