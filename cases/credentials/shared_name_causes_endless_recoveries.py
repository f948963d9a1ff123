#!/usr/bin/env python3
"""A second device with the same name must not make an intact, running tablet refuse local writes without any report of the shared name.

The CA directory is restored from a copy that predates the first enrolment, so the second one gives no warning. The two tablets use different relays.
TEST_CONTROL=1 gives the second tablet its own name."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

WRITE_COUNT = 400
relays = start_relays(2)
old_ca_directory = shutil.copytree(CA_DIRECTORY, f"{CA_DIRECTORY}-old")
tablet = Node("tablet-17", peers=[relays[0]])
wait_for_convergence([*relays, tablet])
time.sleep(2)

second_tablet = Node("tablet-18", peers=[relays[1]], ca_directory=old_ca_directory, autostart=False)
if os.environ.get("TEST_CONTROL") != "1":
    run_cli("fleet", "enroll", old_ca_directory, "--name", tablet.name, "--role", "tablet", "--out", second_tablet.credentials, "--force")
second_tablet.start()
refused_count = 0
for index in range(WRITE_COUNT):
    refused_count += tablet.send("PUT", f"/v1/kv/order/{index}", b"done")[0] != 200
    second_tablet.send("PUT", f"/v1/kv/visit/{index}", b"done")
    time.sleep(0.1)
log_message(describe_node(tablet))
log_message(describe_node(second_tablet))
is_reported = any("share a name" in read_log(node) for node in [*relays, tablet, second_tablet])
rollback_count = read_log(tablet).count("older than a peer remembers")
finish_check([f"the first tablet refused {refused_count} of {WRITE_COUNT} local writes and logged {rollback_count} rollbacks of its intact disk; "
              "no node logged the shared name"] if refused_count and not is_reported else [])
