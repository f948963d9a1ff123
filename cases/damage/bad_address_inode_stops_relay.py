#!/usr/bin/env python3
"""One bit flips in the inode of a relay's network/peers.json, which only caches addresses. The directory is intact. The relay must start, as it does at commit 6561514.

The relay runs on ext4. TEST_CONTROL=1 flips no bit.
"""
import os, re, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from failing_disk import *

root, disk = start_relays(1, discovery=True)[0], FailingDisk()
relay = Node("site", "relay", peers=[root], discovery=True, data_directory=f"{disk.mount_point}/data")
wait_for_convergence([root, relay])
time.sleep(3)
stop_node(relay)
disk.run_command(f"umount {disk.mount_point}")
output = subprocess.run(["debugfs", "-R", "imap /data/network/peers.json", f"{WORK_DIRECTORY}/image"], capture_output=True, text=True).stdout
require(match := re.search(r"block (\d+), offset (0x\w+)", output), f"set-up: debugfs has printed {output!r}, expected the location of an inode")
offset = int(match[1]) * 4096 + int(match[2], 16) + 8
if not os.environ.get("TEST_CONTROL"):
    os.pwrite(disk.image, bytes([os.pread(disk.image, 1, offset)[0] ^ 1]), offset)
disk.run_command(f"mount -o loop,noatime {WORK_DIRECTORY}/fuse/image {disk.mount_point}")
with contextlib.suppress(SystemExit):
    relay.start()
finish_check([] if relay.process.poll() is None else [f"the relay does not start: {read_log(relay).splitlines()[-1][:200]}"])
