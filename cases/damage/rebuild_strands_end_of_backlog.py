#!/usr/bin/env python3
"""A pruned tablet writes offline until its disk is full, and verify meets a flipped bit in a table of its index. It then uploads at 5 MB/s.
Its last write must reach the relay, and the tablet must converge.

TEST_CONTROL=1 flips no bit.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *
from uploads import Uplink
import glob

relay, = start_relays(1)
mount_point, link = mount_tmpfs("disk", 200), Uplink(relay, rate_bytes_per_s=5_000_000)
write_overwrites(relay, 24 << 20)
tablet = Node("tablet", peers=[link], data_directory=f"{mount_point}/data")
wait_for_convergence([relay, tablet])
require(tablet.get_status()["pruned_blocks"] > 0, "set-up: the tablet has taken no snapshot")
link.set_enabled(False)
write_count = 0
while tablet.send("PUT", f"/v1/kv/photo/{write_count % 50}", os.urandom(64 << 10))[0] // 100 == 2:
    write_count += 1
block_count = tablet.get_status()["merged_blocks"]
stop_node(tablet)
is_control = os.environ.get("TEST_CONTROL") == "1"
if not is_control:
    table_path = max(glob.glob(f"{tablet.data_directory}/index/*.sst"), key=os.path.getsize)
    with open(table_path, "r+b") as table:
        offset = os.path.getsize(table_path) // 2
        os.pwrite(table.fileno(), bytes([os.pread(table.fileno(), 1, offset)[0] ^ 1]), offset)
tablet.start()
tablet.send("POST", "/v1/verify")
require(is_control or poll_until(lambda: "the index is corrupt" in read_log(tablet), 10) is not None, "set-up: the tablet has not read the damage")
link.set_enabled(True)
tablet.call("POST", "/v1/network-changed")
if poll_until(lambda: has_converged([relay, tablet]) and not tablet.get_status().get("index_damaged"), 80) is None:
    finish_check([f"after 80 s the relay lacks {block_count - relay.get_status()['merged_blocks']} of {write_count} writes, "
                  f"and {shutil.disk_usage(mount_point).free} bytes are free: {describe_node(tablet)}"])
require(relay.get_status()["merged_blocks"] == block_count, "FAULT: the nodes have converged without all writes")
