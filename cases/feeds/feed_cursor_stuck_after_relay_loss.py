#!/usr/bin/env python3
"""A cursor that names a destroyed block must resume, or get 410 as docs/changes.md says; it must not get 504 without end.

The back office writes through its relay and reads the feed there while the relay is cut off. The relay is then restored from a backup.
Observed: every relay answers 504 for the cursor, although all of them are current with equal heads.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

set_up()
flags = ["--mdns=false"]
other_relay = Node("depot", "relay", initialize=True, flags=flags)
link = Link(other_relay)
office_relay = Node("office", "relay", [link], flags=flags)
tablet = Node("tablet", peers=[other_relay], flags=flags)
nodes = [other_relay, office_relay, tablet]
wait_for_convergence(nodes)
tablet.put("orders/1/progress", "en_route")
wait_for_convergence(nodes)
run_cli("backup", "--data", office_relay.data_directory, f"{WORK_DIRECTORY}/backup.tar")
link.set_enabled(False)
office_relay.put("orders/2/details", "pump")
cursor = json.loads(office_relay.send("GET", "/v1/changes")[1].splitlines()[-1])["cursor"]
office_relay.kill()
shutil.rmtree(office_relay.data_directory)
run_cli("restore", "--data", office_relay.data_directory, f"{WORK_DIRECTORY}/backup.tar")
tablet.put("orders/1/progress", "completed")
link.set_enabled(True)
office_relay.start()
wait_for_convergence(nodes)
deadline = time.monotonic() + int(os.environ.get("TEST_TIMEOUT_S", 60))
while time.monotonic() < deadline:
    responses = [relay.send("GET", f"/v1/changes?timeout=5s&since={cursor}")[:2] for relay in (office_relay, other_relay)]
    if any(status in (200, 410) for status, _ in responses):
        sys.exit(0)
sys.exit(f"health is {[node.get_status()['health']['code'] for node in nodes]}, and the feed answers {responses}")
