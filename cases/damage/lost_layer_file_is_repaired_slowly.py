#!/usr/bin/env python3
"""One bit flips in the header of the layer file of a tablet with 120,000 orders. Its relay is connected over loopback, and nobody writes.

Expected: the tablet serves every order again within 60 s, as it does after the loss of its whole data directory.
TEST_CONTROL=1 removes that directory instead.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL, KEY_COUNT, SAMPLE_COUNT = os.environ.get("TEST_CONTROL") == "1", 120_000, 100
history = list(generate_orders(2 * KEY_COUNT, 1, KEY_COUNT))
orders = history[KEY_COUNT:]


def count_readable_samples() -> int:
    return sum(tablet.get(order["key"]) == (200, order["value"]) for order in orders[::KEY_COUNT // SAMPLE_COUNT])


relay, = start_relays(1)
relay.import_chain(history)
wait_for_layers(relay)
tablet = Node("tablet", peers=[relay])
wait_for_convergence([relay, tablet])
stop_node(tablet)
require(list_store_files(tablet, "layers"), "set-up: the tablet has no layer file")
if IS_CONTROL:
    wipe_node(tablet)
else:
    with open(max(list_store_files(tablet, "layers"), key=os.path.getsize), "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, 40)[0] ^ 1]), 40)
tablet.start()
elapsed_s = poll_until(lambda: count_readable_samples() == SAMPLE_COUNT, 60, 1)
log_message(f"recovery time: {elapsed_s} s;", describe_node(tablet))
finish_check([] if elapsed_s is not None else [f"{count_readable_samples()} of {SAMPLE_COUNT} sampled orders are readable after 60 s, expected all"])
