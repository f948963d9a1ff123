#!/usr/bin/env python3
"""A tablet whose last log segment is emptied or missing must keep its acknowledged offline writes, or report lost_writes.

The tablet is stopped cleanly 5 s after its last write. TEST_CONTROL=1 damages nothing.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
import glob

WRITE_COUNT = 820
relay, failures = start_relays(1)[0], []
for damage_name, damage_file in [("emptied", lambda path: os.truncate(path, 0)), ("missing", os.remove)]:
    link = Link(relay)
    tablet = Node(f"tablet-{damage_name}", peers=[link])
    wait_for_convergence([relay, tablet])
    link.set_enabled(False)
    stop_node(tablet)
    tablet.start()
    wait_until(lambda: tablet.get_status()["state"] == "ready", 20, "set-up: the tablet is ready")
    for index in range(WRITE_COUNT):
        tablet.put(f"{damage_name}/{index:04d}", "completed")
    time.sleep(5)
    stop_node(tablet)
    require(segment_paths := glob.glob(f"{tablet.data_directory}/log/*.log"), "set-up: the tablet has no log segment")
    if not os.environ.get("TEST_CONTROL"):
        damage_file(max(segment_paths))
    tablet.start()
    log_message("offline:", describe_node(tablet))
    link.set_enabled(True)
    wait_for_convergence([relay, tablet])
    time.sleep(3)
    status, key_count = tablet.get_status(), len(tablet.send("GET", f"/v1/kv?prefix={damage_name}/")[1].splitlines())
    if key_count < WRITE_COUNT and not status["lost_blocks"]:
        failures.append(f"with its last segment {damage_name}, the tablet has {key_count} of {WRITE_COUNT} writes, health {status['health']['code']!r} and lost_blocks=0")
finish_check(failures)
