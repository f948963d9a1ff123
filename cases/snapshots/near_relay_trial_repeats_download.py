#!/usr/bin/env python3
"""A tablet downloads a snapshot of 8.4 MB at 2 Mbit/s from a current relay. A cut-off relay that lacks 250 blocks of 32 KiB then becomes reachable at the same rate.
No writes occur, so the tablet must have the current state within 60 s, and receive it about once. TEST_CONTROL=1 keeps that relay current.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

RATE_BYTES_PER_S, STATE_BYTES, VALUE_BYTES = 250_000, 8 << 20, 32 << 10

relay, = start_relays(1)
relay_link = Link(relay)
stale_relay = Node("depot", "relay", peers=[relay_link])
link, stale_link = Link(relay, RATE_BYTES_PER_S), Link(stale_relay, RATE_BYTES_PER_S)
tablet = Node("tablet", peers=[link, stale_link])
wait_for_convergence([relay, stale_relay, tablet])
link.set_enabled(False)
stale_link.set_enabled(False)
write_overwrites(relay, 48 << 20, value_bytes=VALUE_BYTES, key_count=256)
wait_for_convergence([relay, stale_relay])
if not os.environ.get("TEST_CONTROL"):
    relay_link.set_enabled(False)
write_overwrites(relay, 250 * VALUE_BYTES, value_bytes=VALUE_BYTES, key_count=256)
link.set_enabled(True)
require(poll_until(lambda: tablet.get_status()["snapshot_bytes"] > 0, 30) is not None, "set-up: the download has not started")
stale_link.set_enabled(True)
elapsed_s = poll_until(lambda: has_converged([relay, tablet]), 120)
byte_count = link.byte_count + stale_link.byte_count
log_message("convergence:", elapsed_s, "bytes:", link.byte_count, stale_link.byte_count, describe_node(tablet))
is_correct = elapsed_s is not None and elapsed_s <= 60 and byte_count <= 1.3 * STATE_BYTES
finish_check([] if is_correct else [f"the tablet took {'over 120' if elapsed_s is None else round(elapsed_s)} s, and received {byte_count / STATE_BYTES:.1f} times the state"])
