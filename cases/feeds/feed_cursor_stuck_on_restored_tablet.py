#!/usr/bin/env python3
"""An offline tablet writes a key, a consumer reads it from the tablet's change feed, and the tablet is restored from a backup.
Once the tablet is current, the cursor must resume or get 410, as it does on the relay; it must not get 504 without end.
TEST_CONTROL=1 uploads the write before the restore.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

flags = ["--mdns=false"]
relay, = start_relays(1, flags=flags)
tablet = Node("tablet", peers=[relay], flags=flags)
relay.put("orders/1", "open")
wait_for_convergence([relay, tablet])
run_cli("backup", "--data", tablet.data_directory, f"{WORK_DIRECTORY}/backup.tar")
if not os.environ.get("TEST_CONTROL"):
    tablet.call("PUT", "/v1/sync-mode", b'{"mode":"off"}')
tablet.put("orders/2", "draft")
cursor = json.loads(tablet.send("GET", "/v1/changes?gaps=true")[1].splitlines()[-1])["cursor"]
if os.environ.get("TEST_CONTROL"):
    wait_for_convergence([relay, tablet])
wipe_node(tablet)
run_cli("restore", "--data", tablet.data_directory, f"{WORK_DIRECTORY}/backup.tar")
relay.put("orders/1", "completed")
tablet.start()
wait_for_convergence([relay, tablet])


def request_feed(node):
    return node.send("GET", f"/v1/changes?gaps=true&since={cursor}")[:2]


require(poll_until(lambda: request_feed(relay)[0] in (200, 410), 60) is not None, "set-up: the relay neither resumes nor refuses the cursor")
if poll_until(lambda: request_feed(tablet)[0] in (200, 410), 60) is None:
    finish_check([f"after 60 s, the tablet's health is {tablet.get_status()['health']['code']}, the relay answers {request_feed(relay)[0]}, "
                  f"and the tablet answers {request_feed(tablet)}, expected 200 or 410"])
