#!/usr/bin/env python3
"""A tablet that falls far behind while it is connected must take a snapshot, as it does after a reconnection.

A current tablet follows its relay over a link of 1.6 Mbit/s. The relay overwrites 16 keys of 20 kB until it has written 32 MB,
which is twice --snapshot-min-bytes, and then stops. The live values take 320 kB, which is 2 s of the link.
Expected: the two converge within 60 s of the last write.
TEST_CONTROL=1 cuts the connection once after the last write.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))
RATE_BYTES_PER_S, TOTAL_BYTES, VALUE_BYTES = 200_000, 32_000_000, 20_000

relay, = start_relays(1)
link = Link(relay, rate_bytes_per_s=RATE_BYTES_PER_S)
tablet = Node("tablet", peers=[link])
wait_for_convergence([relay, tablet])
relay.put("first", "x")
wait_for_convergence([relay, tablet])

write_overwrites(relay, TOTAL_BYTES, VALUE_BYTES)
log_message("after the last write:", describe_node(tablet))
require(link.byte_count < TOTAL_BYTES / 4 or tablet.get_counter("snapshots_installed"), "set-up: the writes were too slow to leave a backlog")
start_byte_count = link.byte_count
if IS_CONTROL:
    link.set_enabled(False)
    link.set_enabled(True)
elapsed_s = poll_until(lambda: has_converged([relay, tablet]), 60)
lag_blocks = relay.get_status()["merged_blocks"] - tablet.get_status()["merged_blocks"]
summary = (f"{elapsed_s or 60:.0f} s after the last write the tablet lacks {lag_blocks} blocks, and has since received {(link.byte_count - start_byte_count) / 1e6:.1f} MB "
           f"and {tablet.get_counter('snapshots_installed')} snapshots, expected convergence within 60 s")
log_message(summary)
finish_check([summary] if elapsed_s is None else [])
