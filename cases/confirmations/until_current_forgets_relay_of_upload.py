#!/usr/bin/env python3
"""A tablet uploads a backlog slowly to its relay during "dagkv status --until-current", and that connection is cut. The backlog then reaches another tablet.
The command must not succeed on that tablet's answer, since a relay was connected during the check.
TEST_CONTROL=1 cuts no connection."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from uploads import Uplink, wait_for_upload_start, write_backlog

relay, = start_relays(1)
uplink = Uplink(relay)
tablet = Node("tablet", peers=[uplink])
link = Link(tablet)
neighbour = Node("neighbour", peers=[link])
wait_for_convergence([relay, tablet, neighbour])
uplink.rate = link.rate = 100_000
write_backlog(tablet, 300, 10_000)
wait_for_upload_start(relay, tablet)
if os.environ.get("TEST_CONTROL") != "1":
    threading.Timer(5, uplink.set_enabled, [False]).start()
log_message(describe_node(tablet))
result = subprocess.run([BINARY, "status", "--until-current", "--timeout", "70s", "--data", tablet.data_directory], env=ENVIRONMENT, capture_output=True, text=True)
log_message(result.returncode, result.stdout[:300], describe_node(relay))
if result.returncode == 0 and relay.get("tablet/299")[0] != 200:
    finish_check([f"--until-current succeeded although the relay was connected for its first 5 s, and has {relay.get_status()['merged_blocks']} "
                  f"of {tablet.get_status()['merged_blocks']} blocks"])
