#!/usr/bin/env python3
"""A tablet uploads a backlog slowly to its relay. A consumer takes a change feed cursor from it to another tablet of that relay.
That tablet is only behind, so it must answer 504 or resume, and not 410.
TEST_CONTROL=1 does not limit the rate of the upload.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from uploads import Uplink, write_backlog

relay, = start_relays(1)
uplink = Uplink(relay)
writer, tablet = Node("writer", peers=[uplink]), Node("tablet", peers=[relay])
wait_for_convergence([relay, writer, tablet])
uplink.rate = None if os.environ.get("TEST_CONTROL") == "1" else 100_000
write_backlog(writer, 300, 10_000)
cursor = json.loads(writer.send("GET", "/v1/changes?gaps=true")[1].splitlines()[-1])["cursor"]
status, body, _ = tablet.send("GET", f"/v1/changes?gaps=true&since={cursor}")
log_message("tablet:", status, "relay:", relay.send("GET", f"/v1/changes?gaps=true&since={cursor}&timeout=6s")[0])
uplink.rate = None
wait_for_convergence([relay, writer, tablet])
later_status = tablet.send("GET", f"/v1/changes?gaps=true&since={cursor}")[0]
require(later_status == 200, f"set-up: the cursor gets {later_status} after the convergence")
finish_check([] if status in (200, 504) else [f"the tablet answers {status} during the upload, and 200 after it: {body}"])
