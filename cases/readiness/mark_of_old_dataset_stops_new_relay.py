#!/usr/bin/env python3
"""The operator discards a trial dataset: the relay's directory is deleted, and `dagkv init` creates the real one. A tablet had begun
to join the trial, and has merged none of it. When that tablet reconnects, the relay must keep serving the new dataset, which was
never restored or rolled back. The tablet may join or be refused.

TEST_CONTROL=1 empties the tablet's directory too."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"

relay, = start_relays(1)
write_overwrites(relay, 24 << 20, key_count=100)
link = Link(relay, 250_000)
tablet = Node("tablet", peers=[link])
wait_until(lambda: tablet.get_status()["snapshot_bytes"] > 0, 30, "set-up: the tablet starts a snapshot download")
link.set_enabled(False)
wipe_node(relay)
run_cli("init", "--data", relay.data_directory, "--credentials", relay.credentials)
relay.start()
relay.put("order", "open")
if IS_CONTROL:
    wipe_node(tablet)
    tablet.start()
link.set_enabled(True)
poll_until(lambda: has_converged([relay, tablet]), 90)
for node in (relay, tablet):
    log_message(describe_node(node))
status, _ = relay.get("order")
finish_check([] if status == 200 else [f"90 s after the tablet reconnected, the relay answers {status} to a read, expected 200"])
