#!/usr/bin/env python3
"""One bit flips in a tablet's layer file, and the relay is replaced by an empty one, so the tablet gives up one page of values. A holder restores them on every node.
The holder is then switched off, those orders are deleted, the tombstone retention passes, and the holder returns by a snapshot.

Expected: no deleted order returns (guarantees.md, "Deletes and purges"). TEST_CONTROL=1 deletes other orders.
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
relay.flags += ["--snapshot-min-bytes", "100000"]
relay.start()
tablet.start()
wait_for_convergence([relay, tablet], 90)
lost_keys = all_keys - scan_keys(relay)
require(lost_keys, "set-up: the tablet has given up no value")
holder.start()
nodes = [relay, tablet, holder]
wait_until(lambda: has_converged(nodes) and all(scan_keys(node) == all_keys for node in nodes), 90, "set-up: the return of the lost values", 1)
stop_node(holder)

deleted_keys = sorted(all_keys - lost_keys)[:50] if IS_CONTROL else sorted(lost_keys)
for key in deleted_keys:
    relay.delete(key)
relay.put("unrelated", "x")
relay.delete("unrelated")
wait_until(lambda: relay.send("GET", "/v1/versions/unrelated")[0] == 404, 90, "set-up: the purge of the last tombstone")
time.sleep(12)  # A relay collects the markers after one more retention, which nothing shows.
write_overwrites(relay, 7 << 20, key_count=2)
holder.start()
wait_for_convergence(nodes)
# A verification follows 2 s after the last change.
poll_until(lambda: scan_keys(relay).intersection(deleted_keys), 10, 1)
finish_check([f"{node.name} has {len(revived_keys)} of {len(deleted_keys)} deleted orders" for node in nodes if (revived_keys := scan_keys(node).intersection(deleted_keys))])
