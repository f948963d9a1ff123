#!/usr/bin/env python3
"""A tablet has 55% of a snapshot of 5.2 MB from a relay at 50 kB/s. A fast, cut-off relay then becomes reachable, and lacks 320 blocks that rewrite every key.
No writes occur, so the tablet must have the current state within 60 s, and must not receive the saved part again. TEST_CONTROL=1 leaves that relay unreachable.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

RATE_BYTES_PER_S, KEY_COUNT, VALUE_BYTES = 50_000, 320, 16 << 10
STATE_BYTES = KEY_COUNT * VALUE_BYTES

relay, = start_relays(1)
relay_link = Link(relay)
stale_relay = Node("depot", "relay", peers=[relay_link])
link, stale_link = Link(relay, RATE_BYTES_PER_S), Link(stale_relay)
tablet = Node("tablet", peers=[link, stale_link])
wait_for_convergence([relay, stale_relay, tablet])
link.set_enabled(False)
stale_link.set_enabled(False)
relay.import_chain({"key": "counter", "value": str(index)} for index in range(20000))
write_overwrites(relay, 24 << 20, value_bytes=VALUE_BYTES, key_count=KEY_COUNT)
wait_for_convergence([relay, stale_relay])
relay_link.set_enabled(False)
write_overwrites(relay, STATE_BYTES, value_bytes=VALUE_BYTES, key_count=KEY_COUNT)
link.set_enabled(True)
require(poll_until(lambda: tablet.get_status()["snapshot_bytes"] > 0.55 * STATE_BYTES, 120) is not None, "set-up: the download has not advanced")
if not os.environ.get("TEST_CONTROL"):
    stale_link.set_enabled(True)
    tablet.call("POST", "/v1/network-changed")
elapsed_s = poll_until(lambda: has_converged([relay, tablet]), 120)
log_message("convergence:", elapsed_s, "bytes:", link.byte_count, stale_link.byte_count, describe_node(tablet))
is_correct = elapsed_s is not None and elapsed_s <= 60 and link.byte_count <= 1.2 * STATE_BYTES
finish_check([] if is_correct else [f"the tablet took {'over 120' if elapsed_s is None else round(elapsed_s)} s more, and the slow link carried {link.byte_count / STATE_BYTES:.2f} times the state"])
