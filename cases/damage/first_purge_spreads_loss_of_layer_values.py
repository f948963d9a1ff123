#!/usr/bin/env python3
"""Two tablets have 5,000 orders, and one of them, the holder, is switched off. One bit flips in the layer file of the other, and the relay
is replaced by an empty one, so that tablet gives up one page of values. The dataset then has its first purge, and the holder returns by a snapshot.

Expected: every node has all orders, since the holder's copies are intact. TEST_CONTROL=1 flips no bit.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL, KEY_COUNT = os.environ.get("TEST_CONTROL") == "1", 5000


def count_orders(node: Node) -> int:
    status, content, _ = node.send("GET", "/v1/kv?prefix=order/")
    return content.count(b'{"key":') if status == 200 else 0


def purge_tombstone() -> None:
    """Also writes enough for the holder to return by a snapshot."""
    relay.put("unrelated", "x")
    relay.delete("unrelated")
    wait_until(lambda: relay.send("GET", "/v1/versions/unrelated")[0] == 404, 90, "set-up: the purge of the tombstone")
    time.sleep(12)  # A relay collects the marker after one more retention, which nothing shows.
    write_overwrites(relay, 7 << 20, key_count=2)


relay, = start_relays(1, flags=["--tombstone-retention", "4s"])
relay.import_chain(generate_orders(6 * KEY_COUNT, 1, KEY_COUNT))
holder = Node("holder", peers=[relay])
wait_for_convergence([relay, holder])
stop_node(holder)
wait_for_layers(relay)
tablet = Node("tablet", peers=[relay])
wait_for_convergence([relay, tablet])
require(list_store_files(tablet, "layers"), "set-up: the tablet has no layer file")
wipe_node(relay)
stop_node(tablet)
if not IS_CONTROL:
    with open(max(list_store_files(tablet, "layers"), key=os.path.getsize), "r+b") as file:
        offset = os.fstat(file.fileno()).st_size // 2
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)
relay.flags += ["--snapshot-min-bytes", "100000"]
relay.start()
tablet.start()
wait_for_convergence([relay, tablet], 90)
purge_tombstone()
holder.start()
nodes = [relay, tablet, holder]
poll_until(lambda: has_converged(nodes) and all(count_orders(node) == KEY_COUNT for node in nodes), 30, 1)
finish_check([f"{node.name} has {count_orders(node)} orders, expected {KEY_COUNT}" for node in nodes if count_orders(node) != KEY_COUNT])
