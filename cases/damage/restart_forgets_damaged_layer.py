#!/usr/bin/env python3
"""An offline tablet finds a flipped bit in its layer file with verify. It restarts, connects to its relay until it is current without damaged_blocks, and goes offline again.

Expected: it has repaired the values by then, so a scan succeeds. TEST_CONTROL=1 omits the restart.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL, KEY_COUNT = os.environ.get("TEST_CONTROL") == "1", 5000


def is_healthy() -> bool:
    status = tablet.get_status()
    return status["health"]["code"] == "current" and status["damaged_blocks"] == 0


relay, = start_relays(1)
orders = list(generate_orders(6 * KEY_COUNT, 1, KEY_COUNT))
relay.import_chain(orders)
wait_for_layers(relay)
tablet = Node("tablet", peers=[relay])
wait_for_convergence([relay, tablet])
stop_node(relay)
require(list_store_files(tablet, "layers"), "set-up: the tablet has no layer file")
with open(max(list_store_files(tablet, "layers"), key=os.path.getsize), "r+b") as file:
    offset = os.fstat(file.fileno()).st_size // 2
    os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)
require(not tablet.call("POST", "/v1/verify")["ok"] and tablet.get_status()["damaged_blocks"] == 1, "set-up: verify has not found the damage")
if not IS_CONTROL:
    stop_node(tablet)
    tablet.start()
relay.start()
tablet.call("POST", "/v1/network-changed")
wait_until(is_healthy, 60, "the tablet's health current")
poll_until(lambda: not is_healthy(), 10)
wait_until(is_healthy, 60, "the tablet's health current")
stop_node(relay)
unreadable_count = sum(tablet.get(order["key"]) != (200, order["value"]) for order in orders[-KEY_COUNT:])
finish_check([f"{unreadable_count} orders are unreadable offline, after 10 s of the health current with 0 damaged_blocks"] if unreadable_count else [])
