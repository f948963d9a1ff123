#!/usr/bin/env python3
"""One bit flips in a tablet's layer file, and the relay is replaced by an empty one, so the tablet gives up one page of values.
The relay builds a layer without them, and a holder then restores them. A new tablet joins by that layer while the relay takes several writes a second.

Expected: it gets every order within 60 s (layers.md, "In the store"). TEST_CONTROL=1 leaves the writes out.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL, KEY_COUNT = os.environ.get("TEST_CONTROL") == "1", 5000


def scan_keys(node: Node) -> set[str]:
    status, content, _ = node.send("GET", "/v1/kv?prefix=order/")
    return {json.loads(line)["key"] for line in content.splitlines()} if status == 200 else set()


def write_and_compare() -> bool:
    if not IS_CONTROL:
        relay.put("counter", str(time.monotonic()))
    return scan_keys(newcomer) == all_keys


relay, = start_relays(1)
relay.import_chain(generate_orders(6 * KEY_COUNT, 1, KEY_COUNT))
all_keys = scan_keys(relay)
holder = Node("holder", peers=[relay])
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
relay.flags = ["--retention-bytes", "100000"]  # A relay with all history would fetch the holder's blocks, and could serve those.
relay.start()
tablet.start()
wait_for_convergence([relay, tablet], 90)
require(scan_keys(relay) != all_keys, "set-up: the tablet has given up no value")
wait_for_layers(relay)
holder.start()
nodes = [relay, tablet, holder]
wait_until(lambda: has_converged(nodes) and all(scan_keys(node) == all_keys for node in nodes), 90, "set-up: the return of the lost values", 1)
stop_node(holder)

newcomer = Node("newcomer", peers=[relay])
is_complete = poll_until(write_and_compare, 60, 0.1) is not None
require("installed layers" in read_log(newcomer), "set-up: the new tablet has not joined by layers")
order_count, health = len(scan_keys(newcomer)), newcomer.get_status()["health"]["code"]
finish_check([] if is_complete else [f"the new tablet has {order_count} of {KEY_COUNT} orders, and the health {health}"])
