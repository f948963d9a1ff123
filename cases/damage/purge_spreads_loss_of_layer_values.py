#!/usr/bin/env python3
"""Two tablets have 5,000 orders, and one of them, the holder, is switched off. The relay purges an unrelated tombstone.
The other tablet joins by layers, one bit flips in its layer file, and the relay is replaced by an empty one. The holder returns later.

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
    """Also writes enough blocks for a layer to include the purge."""
    relay.put("unrelated", "x")
    relay.delete("unrelated")
    wait_until(lambda: relay.send("GET", "/v1/versions/unrelated")[0] == 404, 90, "set-up: the purge of the tombstone")
    relay.import_chain({"key": f"counter/{index % 50}", "value": str(index)} for index in range(9000))
    wait_for_layers(relay)


relay, = start_relays(1, flags=["--tombstone-retention", "4s"])
relay.import_chain(generate_orders(6 * KEY_COUNT, 1, KEY_COUNT))
holder = Node("holder", peers=[relay])
wait_for_convergence([relay, holder])
stop_node(holder)
purge_tombstone()
tablet = Node("tablet", peers=[relay])
wait_for_convergence([relay, tablet])
require(list_store_files(tablet, "layers"), "set-up: the tablet has no layer file")
wipe_node(relay)
stop_node(tablet)
if not IS_CONTROL:
    with open(max(list_store_files(tablet, "layers"), key=os.path.getsize), "r+b") as file:
        offset = os.fstat(file.fileno()).st_size // 2
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)
relay.start()
tablet.start()
# A tablet that gives up values does so after the third refusal.
wait_until(lambda: relay.get_status()["state"] == "ready" or read_log(tablet).count("cannot serve a snapshot") > 4, 90, "set-up: the relay's requests for state")
holder.start()
nodes = [relay, tablet, holder]
poll_until(lambda: has_converged(nodes) and all(count_orders(node) == KEY_COUNT for node in nodes), 90, 1)
finish_check([f"{node.name} has {count_orders(node)} orders, expected {KEY_COUNT}" for node in nodes if count_orders(node) != KEY_COUNT])
