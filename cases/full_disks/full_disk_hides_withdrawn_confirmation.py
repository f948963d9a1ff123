#!/usr/bin/env python3
"""A tablet whose disk is full must count its writes as unreplicated once it has seen that the relay which confirmed them has lost them.

The only relay confirms 40 writes of 50 kB, another program fills the tablet's disk, and the relay is replaced by a start on an empty directory.
The tablet uploads to it for 10 s at 20 kB/s. It then goes offline, and restarts with free space.
With TEST_CONTROL=1 the disk is not filled.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

WRITE_COUNT, VALUE_BYTES, UPLOAD_BYTES_PER_S = 40, 50_000, 20_000


class UploadLimitedLink(Link):
    """Applies rate_bytes_per_s to the bytes that the dialling node sends."""

    def _forward(self, source, sink, downstream):
        super()._forward(source, sink, not downstream)


def get_fleet_report() -> dict:
    devices = map(json.loads, relay.send("GET", "/v1/fleet")[1].splitlines())
    return next((device for device in devices if device["name"] == tablet.name), {})


def fill_disk() -> None:
    with open(filler_path, "ab", buffering=0) as filler, contextlib.suppress(OSError):
        while os.environ.get("TEST_CONTROL") != "1":
            filler.write(bytes(1 << 20))


[relay] = start_relays(1)
link, mount_point = UploadLimitedLink(relay), mount_tmpfs("disk", 200)
tablet, filler_path = Node("tablet", peers=[link], data_directory=f"{mount_point}/data"), f"{mount_point}/filler"
wait_for_convergence([relay, tablet])
for index in range(WRITE_COUNT):
    tablet.call("PUT", f"/v1/kv/photo/{index}", os.urandom(VALUE_BYTES))
wait_until(lambda: tablet.get_status()["unreplicated_blocks"] == 0, 30, "set-up: confirmation by the relay")
link.set_enabled(False)
for _ in range(4):  # The node may free space in between.
    time.sleep(1)
    fill_disk()
wipe_node(relay)
relay.start()
link.rate = UPLOAD_BYTES_PER_S
link.set_enabled(True)
wait_until(lambda: get_fleet_report().get("is_connected"), 90, "set-up: the tablet reconnects")
time.sleep(10)
reports = {"the status": tablet.get_status()}
link.set_enabled(False)
stop_node(tablet)
os.remove(filler_path)
tablet.start()
time.sleep(3)
reports["the status after a restart with free space"] = tablet.get_status()
missing_count = tablet.get_status()["merged_blocks"] - relay.get_status()["merged_blocks"]
require(0 < missing_count <= WRITE_COUNT, f"set-up: the relay lacks {missing_count} blocks, expected 1 to {WRITE_COUNT}")
finish_check([f"{source} has unreplicated_blocks {report['unreplicated_blocks']}, although the tablet has the only copy of {missing_count} writes"
              for source, report in reports.items() if report["unreplicated_blocks"] < missing_count])
