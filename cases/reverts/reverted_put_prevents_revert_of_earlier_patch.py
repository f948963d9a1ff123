#!/usr/bin/env python3
"""One tablet patches an order, and a second one replaces it with another object. The operator reverts the second tablet and then the first.
Expected: the order is as before both. TEST_CONTROL=1 omits the put of the second tablet.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from documents import *
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
relay, = start_relays(1)
first, second = Node("first", peers=[relay]), Node("second", peers=[relay])
nodes = [relay, first, second]
relay.put("order", '{"status":"open","note":""}')
wait_for_convergence(nodes)
patch_document(first, "order", {"status": "bad"})
wait_for_convergence(nodes)
if not IS_CONTROL:
    second.put("order", '{"status":"worse"}')
    wait_for_convergence(nodes)
for tablet in (second, first):
    log_message(run_cli("revert", "--data", relay.data_directory, "--author", tablet.name, "--since", "1h"))
actual, expected = read_document(relay, "order"), ({"status": "open", "note": ""}, 0)
finish_check([] if actual == expected else [f"after both reverts the order and its conflict count are {actual}, expected {expected}"])
