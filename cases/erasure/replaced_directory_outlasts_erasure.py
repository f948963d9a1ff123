#!/usr/bin/env python3
"""A tablet with --retention-age 20s starts while the directory block of index/ is unreadable, and replaces it. The block then becomes readable, and a key is deleted.
Its value must leave every file within the age, a quarter more and ten minutes, or the status must have erasure_overdue.

The tablet runs on ext4 over a block device with bad sectors. TEST_CONTROL=1 has no bad sector.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from failing_disk import *

ERASURE_TIMEOUT_S = 20 + 5 + 600 + 15
SECRET = os.urandom(12).hex()


def list_secret_files():
    return subprocess.run(["grep", "-rlsF", SECRET, "."], cwd=tablet.data_directory, capture_output=True, text=True).stdout.split()


relay, disk = start_relays(1, flags=["--retention-age", "20s"])[0], FailingDisk()
tablet = Node("tablet", peers=[relay], data_directory=f"{disk.mount_point}/data", flags=["--retention-age", "20s"])
relay.put("customer/1", SECRET)
require(poll_until(lambda: any("/index/" in path for path in list_secret_files()), 60, 1) is not None, "set-up: the index has no copy of the value")
stop_node(tablet)
disk.run_command(f"umount {disk.mount_point}")
block_text = subprocess.run(["debugfs", "-R", "bmap /data/index 0", f"{WORK_DIRECTORY}/image"], capture_output=True, text=True).stdout.strip()
require(block_text.isdigit(), f"set-up: debugfs has printed {block_text!r}, expected a block number")
if not os.environ.get("TEST_CONTROL"):
    disk.bad_offsets = {int(block_text) * 4096}
disk.run_command(f"mount -o loop,noatime {WORK_DIRECTORY}/fuse/image {disk.mount_point}")
if not os.environ.get("TEST_CONTROL"):
    open(f"{tablet.data_directory}/index.replaced", "w").close()  # A pruned node replaces its index only on an operator's request.
tablet.start()
wait_for_convergence([relay, tablet])
disk.bad_offsets = set()

relay.delete("customer/1")
wait_for_convergence([relay, tablet])
log_message("deleted; the value is in", list_secret_files())
elapsed_s = poll_until(lambda: not list_secret_files() or tablet.get_status().get("erasure_overdue"), ERASURE_TIMEOUT_S, 2)
log_message(elapsed_s, describe_node(tablet))
finish_check([f"{ERASURE_TIMEOUT_S} s after its deletion the value is in {list_secret_files()}, without erasure_overdue"] if elapsed_s is None else [])
