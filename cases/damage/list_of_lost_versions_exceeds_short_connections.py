#!/usr/bin/env python3
"""A tablet loses its layer file with most of 12,000 orders, and the relay is replaced by an empty one, so the tablet gives those values up. A holder restores them on every node.
A new tablet then joins over a link that cuts each connection after 32 KiB.

Expected: it catches up, since every connection leaves progress (architecture.md, "Invariants"). TEST_CONTROL=1 removes no file.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL, KEY_COUNT = os.environ.get("TEST_CONTROL") == "1", 12000


def count_orders(node: Node) -> int:
    status, content, _ = node.send("GET", "/v1/kv?prefix=order/")
    return content.count(b'{"key":') if status == 200 else 0


relay, = start_relays(1)
relay.import_chain(generate_orders(3 * KEY_COUNT, 1, KEY_COUNT))
holder = Node("holder", peers=[relay])
wait_for_convergence([relay, holder])
stop_node(holder)
wait_for_layers(relay)
tablet = Node("tablet", peers=[relay])
wait_for_convergence([relay, tablet])
require(list_store_files(tablet, "layers"), "set-up: the tablet has no layer file")
wipe_node(relay)
stop_node(tablet)
for path in [] if IS_CONTROL else list_store_files(tablet, "layers"):
    os.remove(path)
relay.flags = ["--retention-bytes", "100000"]  # A relay with all history would fetch the holder's blocks, and could serve those.
relay.start()
tablet.start()
wait_until(lambda: has_converged([relay, tablet]), 240, "set-up: the refill of the relay")
require(IS_CONTROL or count_orders(relay) < KEY_COUNT // 2, "set-up: the tablet has given up too few values")
holder.start()
wait_until(lambda: count_orders(relay) == KEY_COUNT, 90, "set-up: the return of the lost values", 1)
stop_node(holder)
stop_node(tablet)

link = Link(relay, cut_after_bytes=32 << 10)
newcomer = Node("newcomer", peers=[link])
poll_until(lambda: count_orders(newcomer) == KEY_COUNT, 60, 1)
log_message(describe_node(newcomer))
finish_check([] if count_orders(newcomer) == KEY_COUNT else [f"after {link.cut_count} connections the new tablet has {count_orders(newcomer)} of {KEY_COUNT} orders"])
