#!/usr/bin/env python3
"""A relay is restored to a copy that precedes the writes of several runs of a tablet. The tablet is killed as soon as it shows an unreplicated write.
Offline after its restart, it must count all of them. TEST_CONTROL=1 kills it only once it has shown all."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from uploads import Uplink

RUN_COUNT = 8
is_control = os.environ.get("TEST_CONTROL") == "1"
relay, = start_relays(1)
link = Uplink(relay)
tablet = Node("tablet", peers=[link])
wait_for_convergence([relay, tablet])
stop_node(relay)
shutil.copytree(relay.data_directory, copy_directory := f"{WORK_DIRECTORY}/copy")
relay.start()


def count_unreplicated() -> int:
    return tablet.get_status()["unreplicated_blocks"]


for run in range(RUN_COUNT):
    stop_node(tablet)
    tablet.start()
    tablet.call("PUT", f"/v1/kv/photo/{run}", os.urandom(1_000_000))
    wait_until(lambda: count_unreplicated() == 0, 60, "set-up: the relay confirms the write")
link.set_enabled(False)
wipe_node(relay)
shutil.copytree(copy_directory, relay.data_directory)
relay.flags = ["--force-ready"]
relay.start()
link.rate = 10_000
link.set_enabled(True)
tablet.call("POST", "/v1/network-changed")
wait_until(lambda: count_unreplicated() >= (RUN_COUNT if is_control else 1), 60, "set-up: the tablet learns of the restore", 0)
tablet.kill()
link.set_enabled(False)
tablet.start()
is_complete = poll_until(lambda: count_unreplicated() == RUN_COUNT, 15) is not None
finish_check([] if is_complete else [f"unreplicated_blocks is {count_unreplicated()}, although only the tablet has {RUN_COUNT} writes"])
