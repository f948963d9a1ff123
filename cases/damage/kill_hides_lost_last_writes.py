#!/usr/bin/env python3
"""A tablet that is killed and then loses its last log segment, or both copies of its last write, must report lost_writes and not read backwards.

The kill follows the last acknowledgement at once. TEST_CONTROL=1 damages nothing.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
import glob, pathlib

relay, failures = start_relays(1)[0], []
for damage_name in ("missing", "zeroed"):
    link = Link(relay)
    tablet = Node(f"tablet-{damage_name}", peers=[link])
    wait_for_convergence([relay, tablet])
    link.set_enabled(False)
    stop_node(tablet)
    tablet.start()
    wait_until(lambda: tablet.get_status()["state"] == "ready", 20, "set-up: the tablet is ready")
    tablet.put(f"{damage_name}/first", "completed")
    segment = pathlib.Path(max(glob.glob(f"{tablet.data_directory}/log/*.log")))
    time.sleep(0.2)
    earlier_content = segment.read_bytes()
    tablet.put(f"{damage_name}/last", "completed")
    tablet.kill()
    if os.environ.get("TEST_CONTROL"):
        pass
    elif damage_name == "missing":
        segment.unlink()
    else:
        with segment.open("r+b") as file:
            file.write(earlier_content.ljust(segment.stat().st_size, b"\0"))
    tablet.start()
    if tablet.get(f"{damage_name}/last")[0] == 404:
        failures.append(f"with its last write {damage_name}, the offline tablet serves without it")
    link.set_enabled(True)
    wait_for_convergence([relay, tablet])
    wait_until(lambda: tablet.get_status()["state"] == "ready", 60, "the tablet is ready")
    lost_count = sum(tablet.get(f"{damage_name}/{key}")[0] == 404 for key in ("first", "last"))
    if (reported_count := tablet.get_status()["lost_blocks"]) != lost_count:
        failures.append(f"with its last write {damage_name}, the tablet has lost {lost_count} writes and reports lost_blocks={reported_count}")
finish_check(failures)
