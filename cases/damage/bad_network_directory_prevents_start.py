#!/usr/bin/env python3
"""One bad sector is in the directory block of a tablet's network/. The tablet must start and upload its unsent write, as before commit 2d65ed1.

The fleet has no revocation. The tablet runs on ext4 over a block device with bad sectors. TEST_CONTROL=1 has no bad sector.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from failing_disk import *

relay, disk = start_relays(1)[0], FailingDisk()
link = Link(relay)
tablet = Node("tablet", peers=[link], data_directory=f"{disk.mount_point}/data")
wait_for_convergence([relay, tablet])
link.set_enabled(False)
tablet.put("order/1", "done")
stop_node(tablet)
disk.run_command(f"umount {disk.mount_point}")
block_text = subprocess.run(["debugfs", "-R", "bmap /data/network 0", f"{WORK_DIRECTORY}/image"], capture_output=True, text=True).stdout.strip()
require(block_text.isdigit(), f"set-up: debugfs has printed {block_text!r}, expected a block number")
if not os.environ.get("TEST_CONTROL"):
    disk.bad_offsets = {int(block_text) * 4096}
disk.run_command(f"mount -o loop,noatime {WORK_DIRECTORY}/fuse/image {disk.mount_point}")

link.set_enabled(True)
with contextlib.suppress(SystemExit):
    tablet.start()
is_uploaded = poll_until(lambda: relay.get("order/1") == (200, "done"), 15) is not None
finish_check([] if is_uploaded else [f"the write is not uploaded; the tablet's exit code is {tablet.process.poll()}: {read_log(tablet).splitlines()[-1][:200]}"])
