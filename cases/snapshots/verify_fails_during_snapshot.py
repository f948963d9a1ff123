#!/usr/bin/env python3
"""An operator verifies a healthy tablet again and again, while it returns from an absence and installs a snapshot.

Expected: each verification gets 200, or a 503 that asks for a retry. None gets 500 internal. TEST_CONTROL=1 lets the tablet fetch blocks instead."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from documents import set_sync_mode

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))
set_up()
relay = Node("relay", "relay", initialize=True, flags=["--snapshot-min-bytes", "-1" if IS_CONTROL else "1000000"])
tablet = Node("tablet", peers=[relay])
relay.import_chain(generate_orders(20000, 1))
wait_for_convergence([relay, tablet])
for _ in range(5):
    set_sync_mode([tablet], "off")
    write_overwrites(relay, 2 << 20, key_count=2)
    set_sync_mode([tablet], "full")
    deadline = time.monotonic() + 60
    while not has_converged([relay, tablet]):
        require(time.monotonic() < deadline, "set-up: no convergence within 60 s")
        status, content, _ = tablet.send("POST", "/v1/verify")
        require(status in (200, 503), f"observed HTTP {status} {content.decode().strip()[:150]}, expected 200 or 503")
require(IS_CONTROL or tablet.get_counter("snapshots_installed") > 0, "set-up: the tablet has taken no snapshot")
