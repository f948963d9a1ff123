#!/usr/bin/env python3
"""A gateway tablet has a backlog, which it sends slowly to its relay and to a tablet behind it. A consumer takes a change feed cursor from the gateway to that tablet.
The tablet is only behind its one peer, so it must answer 504 or resume, and not 410.
TEST_CONTROL=1 disconnects the relay.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from uploads import Uplink, write_backlog

relay, = start_relays(1)
uplink = Uplink(relay)
gateway = Node("gateway", peers=[uplink])
link = Link(gateway)
tablet = Node("tablet", peers=[link])
wait_for_convergence([relay, gateway, tablet])
time.sleep(3)  # The tablet learns its route.
uplink.rate = link.rate = 100_000
uplink.set_enabled(os.environ.get("TEST_CONTROL") != "1")
write_backlog(gateway, 300, 10_000)
cursor = json.loads(gateway.send("GET", "/v1/changes?gaps=true")[1].splitlines()[-1])["cursor"]
status, body, _ = tablet.send("GET", f"/v1/changes?gaps=true&since={cursor}")
log_message(status, body, describe_node(tablet))
uplink.rate = link.rate = None
wait_for_convergence([gateway, tablet])
later_status = tablet.send("GET", f"/v1/changes?gaps=true&since={cursor}")[0]
require(later_status == 200, f"set-up: the cursor gets {later_status} after the convergence")
finish_check([] if status in (200, 504) else [f"the tablet answers {status} while its only peer has the block, and 200 after it has caught up: {body}"])
