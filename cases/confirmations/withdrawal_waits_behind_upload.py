#!/usr/bin/env python3
"""The fleet view must count the writes that a wiped relay had confirmed as unreplicated, also if the tablet starts its upload before it has withdrawn the confirmation.

The only relay confirms 40 writes of 50 kB and is replaced by a start on an empty directory. While it is joining, the tablet uploads at 5 kB/s for 20 s, and goes offline.
With TEST_CONTROL=1 the relay confirms nothing before its wipe.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
WRITE_COUNT, VALUE_BYTES, UPLOAD_BYTES_PER_S = 40, 50_000, 5_000


class UploadLimitedLink(Link):
    """Applies rate_bytes_per_s to the bytes that the dialling node sends."""

    def _forward(self, source, sink, downstream):
        super()._forward(source, sink, not downstream)


def get_fleet_report() -> dict:
    devices = map(json.loads, relay.send("GET", "/v1/fleet")[1].splitlines())
    return next((device for device in devices if device["name"] == tablet.name), {})


[relay] = start_relays(1)
link = UploadLimitedLink(relay)
tablet = Node("tablet", peers=[link])
wait_for_convergence([relay, tablet])
link.set_enabled(not IS_CONTROL)
for index in range(WRITE_COUNT):
    tablet.call("PUT", f"/v1/kv/photo/{index}", make_random_text(VALUE_BYTES).encode())
if not IS_CONTROL:
    wait_until(lambda: tablet.get_status()["unreplicated_blocks"] == 0, 30, "set-up: confirmation by the relay")
link.set_enabled(False)
wipe_node(relay)
relay.start()
link.rate = UPLOAD_BYTES_PER_S
link.set_enabled(True)
wait_until(lambda: get_fleet_report().get("is_connected"), 90, "set-up: the tablet reconnects")
time.sleep(20)
link.set_enabled(False)
wait_until(lambda: not get_fleet_report()["is_connected"], 90, "set-up: the tablet is offline")
missing_count = min(WRITE_COUNT, tablet.get_status()["merged_blocks"] - relay.get_status()["merged_blocks"])
require(missing_count > 0, "set-up: the upload is incomplete")
finish_check([f"{source} has unreplicated_blocks {report['unreplicated_blocks']}, although the tablet has the only copy of {missing_count} writes"
              for source, report in (("the status", tablet.get_status()), ("the fleet view", get_fleet_report())) if report["unreplicated_blocks"] < missing_count])
