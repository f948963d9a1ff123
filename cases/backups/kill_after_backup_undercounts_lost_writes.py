#!/usr/bin/env python3
"""A tablet that writes, makes a backup, writes again, is killed and then loses its last log segment must lose no write, since its journal has them.

TEST_CONTROL=1 makes no backup.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
import glob

KEYS = ("first", "before-backup", "after-backup")
[relay] = start_relays(1)
link = Link(relay)
tablet = Node("tablet", peers=[link])
wait_for_convergence([relay, tablet])
link.set_enabled(False)
stop_node(tablet)
tablet.start()
tablet.put(KEYS[0], "completed")
time.sleep(3)
tablet.put(KEYS[1], "completed")
if os.environ.get("TEST_CONTROL") != "1":
    require(tablet.send("GET", "/v1/backup")[0] == 200, "set-up: the backup has failed")
tablet.put(KEYS[2], "completed")
tablet.kill()
os.remove(max(glob.glob(f"{tablet.data_directory}/log/*.log")))
link.set_enabled(True)
tablet.start()
wait_for_convergence([relay, tablet])
lost_count, reported_count = sum(tablet.get(key)[0] == 404 for key in KEYS), tablet.get_status()["lost_blocks"]
finish_check([] if lost_count == reported_count == 0 else [f"the tablet has lost {lost_count} writes and reports lost_blocks={reported_count}"])
