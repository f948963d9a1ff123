#!/usr/bin/env python3
"""One bit flips in a tablet's layer file, and the relay, which has a tombstone retention, is replaced by an empty one. So the tablet gives up one page of values.
A holder of intact copies, which runs the fourth release, then returns.

Expected: every node has all orders (layers.md, "In the store"). With TEST_CONTROL=1 the holder runs this build.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL, KEY_COUNT = os.environ.get("TEST_CONTROL") == "1", 5000


def scan_keys(node: Node) -> set[str]:
    status, content, _ = node.send("GET", "/v1/kv?prefix=order/")
    return {json.loads(line)["key"] for line in content.splitlines()} if status == 200 else set()


relay, = start_relays(1, flags=["--tombstone-retention", "4s"])
relay.import_chain(generate_orders(6 * KEY_COUNT, 1, KEY_COUNT))
all_keys = scan_keys(relay)
holder = Node("holder", peers=[relay], binary=BINARY if IS_CONTROL else build_release("2bb644c"))
wait_for_convergence([relay, holder])
stop_node(holder)
wait_for_layers(relay)
tablet = Node("tablet", peers=[relay])
wait_for_convergence([relay, tablet])
require(list_store_files(tablet, "layers"), "set-up: the tablet has no layer file")
wipe_node(relay)
stop_node(tablet)
with open(max(list_store_files(tablet, "layers"), key=os.path.getsize), "r+b") as file:
    offset = os.fstat(file.fileno()).st_size // 2
    os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)
relay.start()
tablet.start()
wait_for_convergence([relay, tablet], 90)
require(scan_keys(relay) != all_keys, "set-up: the tablet has given up no value")
holder.start()
nodes = [relay, tablet, holder]
poll_until(lambda: all(scan_keys(node) == all_keys for node in nodes), 60, 1)
finish_check([f"{node.name} has {len(scan_keys(node))} of {KEY_COUNT} orders" for node in nodes if scan_keys(node) != all_keys])
