#!/usr/bin/env python3
"""A wiped tablet has two staged writes of its own, which drop-staged keeps. Every export of staged writes during or just after a drop must list both.

TEST_CONTROL=1 drops nothing.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "lib"))
import namespace  # noqa: F401
from faults import *


def export_repeatedly():
    while not is_stopped.is_set():
        status, content, _ = tablet.send("GET", "/v1/staged")
        if status == 200:
            line_counts.append(len(content.splitlines()))


set_up()
relay = Node("relay", "relay", initialize=True)
tablet = Node("tablet", peers=[relay])
wait_for_convergence([relay, tablet])
blocks = [tablet.put(f"orders/{index}", "done")["block"] for index in range(3)]
wait_for_convergence([relay, tablet])
wipe_node(tablet)
relay.set_faults(withhold=blocks[:1], mode="error")
tablet.start()
require(poll_until(lambda: tablet.get_status()["staged_blocks"] == 2, 60) is not None, "set-up: the tablet has not staged its writes")
stop_node(relay)
tablet.call("POST", "/v1/force-ready")

line_counts, is_stopped = [], threading.Event()
exporter = threading.Thread(target=export_repeatedly, daemon=True)
exporter.start()
deadline = time.monotonic() + 20
while time.monotonic() < deadline:
    tablet.call("GET", "/v1/status") if os.environ.get("TEST_CONTROL") else tablet.call("DELETE", "/v1/staged")
is_stopped.set()
exporter.join()
require(len(line_counts) > 100, f"set-up: only {len(line_counts)} exports")
wrong_counts = [count for count in line_counts if count != 2]
finish_check([f"{len(wrong_counts)} of {len(line_counts)} exports returned 200 with {set(wrong_counts)} writes, expected 2"] if wrong_counts else [])
