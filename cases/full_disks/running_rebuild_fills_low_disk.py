#!/usr/bin/env python3
"""A pruned tablet has an offline write and 3 MB of free space, and verify meets a flipped bit in a table of its index. It then reaches its relay.
The write must reach the relay, and the tablet must start again after a stop.

TEST_CONTROL=1 leaves the disk space free.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *
import glob

FREE_BYTES = 3_000_000

relay, = start_relays(1)
mount_point, link = mount_tmpfs("disk", 200), Link(relay)
write_overwrites(relay, 24 << 20)
tablet = Node("tablet", peers=[link], data_directory=f"{mount_point}/data")
wait_for_convergence([relay, tablet])
require(tablet.get_status()["pruned_blocks"] > 0, "set-up: the tablet has taken no snapshot")
link.set_enabled(False)
write_overwrites(tablet, 12 << 20, key_count=200, prefix="photo/")
tablet.put("order/1", "done")
stop_node(tablet)
with open(f"{mount_point}/filler", "wb") as filler:
    if os.environ.get("TEST_CONTROL") != "1":
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(mount_point).free - FREE_BYTES)
table_path = max(glob.glob(f"{tablet.data_directory}/index/*.sst"), key=os.path.getsize)
with open(table_path, "r+b") as table:
    offset = os.path.getsize(table_path) // 2
    os.pwrite(table.fileno(), bytes([os.pread(table.fileno(), 1, offset)[0] ^ 1]), offset)
tablet.start()
tablet.send("POST", "/v1/verify")
require(poll_until(lambda: "the index is corrupt" in read_log(tablet), 10) is not None, "set-up: the tablet has not read the damage")
link.set_enabled(True)
tablet.call("POST", "/v1/network-changed")
failures = []
if poll_until(lambda: relay.get("order/1")[0] == 200, 60) is None:
    failures.append(f"after 60 s the relay lacks the write, and {shutil.disk_usage(mount_point).free} bytes are free: {describe_node(tablet)}")
stop_node(tablet)
if poll_until(lambda: tablet.start() is not None, 1) is None:
    failures.append(f"the tablet does not start: {read_log(tablet).splitlines()[-1].replace(WORK_DIRECTORY, '')}")
finish_check(failures)
