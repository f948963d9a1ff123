#!/usr/bin/env python3
"""Once 2,000 withheld blocks of a chain of 400,000 are readable again, a tablet that has staged the others must converge within 60 s.

Every second withheld block becomes readable first, then the others, and the oldest last. TEST_CONTROL=1 makes all of them readable at once.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
BLOCK_COUNT, GAP_COUNT = int(os.environ.get("BLOCK_COUNT", 400_000)), int(os.environ.get("GAP_COUNT", 2000))

relay, = start_relays(1)
link = Link(relay)
tablet = Node("tablet", peers=[link], memory_limit_bytes=TABLET_MEMORY_BYTES)
wait_for_convergence([relay, tablet])
link.set_enabled(False)
orders, withheld = generate_orders(BLOCK_COUNT - GAP_COUNT, 1), []
for index in range(GAP_COUNT):
    withheld.append(relay.put(f"gap/{index}", "x")["block"])
    relay.import_chain(itertools.islice(orders, BLOCK_COUNT // GAP_COUNT - 1))
relay.set_faults(withhold=withheld, mode="error")
link.set_enabled(True)
require(poll_until(lambda: tablet.get_status()["staged_blocks"] == BLOCK_COUNT - GAP_COUNT, 60) is not None, "set-up: the tablet did not stage the readable blocks")
if not IS_CONTROL:
    relay.set_faults(withhold=withheld[::2], mode="error")
    require(poll_until(lambda: tablet.get_status()["staged_blocks"] == BLOCK_COUNT - GAP_COUNT // 2, 60) is not None, "set-up: the tablet did not stage the readable blocks")
    log_message(describe_node(tablet))
    relay.set_faults(withhold=withheld[:1], mode="error")
    require(poll_until(lambda: tablet.get_status()["staged_blocks"] == BLOCK_COUNT - 1, 60) is not None, "set-up: the tablet did not stage the readable blocks")
log_message(describe_node(tablet))
cpu_s, link.byte_count = tablet.get_cpu_seconds(), 0
relay.set_faults()
elapsed_s = poll_until(lambda: has_converged([relay, tablet]), 100)
log_message("elapsed:", elapsed_s, describe_node(tablet))
finish_check([] if elapsed_s is not None and elapsed_s <= 60 else [
    f"convergence took {'over 100' if elapsed_s is None else round(elapsed_s)} s; the tablet received {link.byte_count / 1e6:.2f} MB and used {tablet.get_cpu_seconds() - cpu_s:.0f} s of CPU time"])
