#!/usr/bin/env python3
"""Both copies of one unreplicated block of a tablet are destroyed, and a relay is down, so the tablet waits for it. The operator takes
the action that the status and the runbook offer, and enrols the tablet under a new name. Only the destroyed record's write may be lost:
the 200 later, intact and acknowledged writes must reach the relay, also after `dagkv drop-staged`, which keeps a device's own writes.

TEST_CONTROL=1 takes another of the runbook's actions, a restart with --force-ready."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
WRITE_COUNT = 200


def count_later_writes(node):
    return len(node.send("GET", "/v1/kv?prefix=later/")[1].splitlines())


relays = start_relays(2)
link = Link(relays[0])
tablet = Node("tablet", peers=[link])
wait_for_convergence([*relays, tablet])
time.sleep(3)
link.set_enabled(False)
marker = os.urandom(64)
tablet.call("PUT", "/v1/kv/lost", marker)
for index in range(WRITE_COUNT):
    tablet.put(f"later/{index}", "acknowledged")
stop_node(tablet)
require(damage_marker(tablet, marker) + damage_marker(tablet, marker) == 2, "set-up: the write does not have two copies in the log")
relays[1].kill()
link.set_enabled(True)
tablet.start()
poll_until(lambda: tablet.get_status()["awaited_devices"], 20)
log_message(describe_node(tablet), tablet.get_status()["health"].get("action"))

stop_node(tablet)
if IS_CONTROL:
    tablet.flags.append("--force-ready")
else:
    run_cli("fleet", "enroll", CA_DIRECTORY, "--name", "tablet-new", "--role", "tablet", "--out", tablet.credentials, "--force")
tablet.start()
wait_until(lambda: tablet.get_status()["state"] == "ready", 60, "the tablet is ready")
failures = []
if poll_until(lambda: count_later_writes(relays[0]) == WRITE_COUNT, 70) is None:
    log_message(describe_node(tablet))
    status = tablet.get_status()
    failures.append(f"70 s after the tablet became ready, the relay has {count_later_writes(relays[0])} of its {WRITE_COUNT} intact writes; "
                    f"the tablet reports lost_blocks {status['lost_blocks']} and unreplicated_blocks {status['unreplicated_blocks']}")
    log_message(run_cli("drop-staged", "--data", tablet.data_directory).strip())
    if poll_until(lambda: count_later_writes(relays[0]) == WRITE_COUNT, 15) is None:
        staged_count = len(run_cli("export", "--staged", "--data", tablet.data_directory).splitlines())
        failures.append(f"after drop-staged the tablet shows {count_later_writes(tablet)} of those writes, has {staged_count} staged, "
                        f"and its health is {tablet.get_status()['health']['code']}")
finish_check(failures)
