#!/usr/bin/env python3
"""A tablet that has updated 10,000 orders offline must get its relay's concurrent edits of those orders, under 1 MB, within 60 s on loopback.

The tablet writes four batches of 10,000 operations. The relay edits each order once, 20 per batch. TEST_CONTROL=1 lets the tablet write other keys.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
OFFLINE_UPDATE_COUNT = int(os.environ.get("OFFLINE_UPDATE_COUNT", 4))
OFFLINE_BATCH_SIZE = int(os.environ.get("OFFLINE_BATCH_SIZE", 10_000))
ORDERS = list(generate_orders(10_000, 1))


def import_orders(node, batch_size, key_prefix="", **fields):
    lines = (json.dumps({"key": key_prefix + order["key"], "value": json.dumps({**json.loads(order["value"]), **fields}, separators=(",", ":"))}) for order in ORDERS)
    node.call("POST", f"/v1/import?batch_size={batch_size}", "\n".join(lines).encode())


relay, = start_relays(1)
link = Link(relay)
tablet = Node("tablet", peers=[link], memory_limit_bytes=TABLET_MEMORY_BYTES)
import_orders(relay, 1000)
wait_for_convergence([relay, tablet])

link.set_enabled(False)
for index in range(OFFLINE_UPDATE_COUNT):
    import_orders(tablet, OFFLINE_BATCH_SIZE, "other/" if IS_CONTROL else "", technician=f"T{index}")
import_orders(relay, 20, status="closed")
relay.put("later", "done")
time.sleep(5)
cpu_s, link.byte_count = tablet.get_cpu_seconds(), 0
link.set_enabled(True)
elapsed_s = poll_until(lambda: has_converged([relay, tablet]), 120)
log_message("elapsed:", elapsed_s, describe_node(tablet))
finish_check([] if elapsed_s is not None and elapsed_s <= 60 else [
    f"convergence took {'over 120' if elapsed_s is None else round(elapsed_s)} s; the tablet received {link.byte_count / 1e6:.2f} MB and used {tablet.get_cpu_seconds() - cpu_s:.0f} s of CPU time"])
