#!/usr/bin/env python3
"""The only relay has pruned by --retention-age, so its index has the only copy of a confirmed write. One start cannot read the directory block of index/.
Once that block is readable again, with every byte intact, a restart must not destroy the value.

The relay runs on ext4 over a block device with bad sectors. TEST_CONTROL=1 has no bad sector.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from failing_disk import *

VALUE = os.urandom(12).hex()


def list_value_files():
    return subprocess.run(["grep", "-rlsF", VALUE, "."], cwd=relay.data_directory, capture_output=True, text=True).stdout.split()


disk = FailingDisk()
relay = start_relays(1, data_directory=f"{disk.mount_point}/data", flags=["--retention-age", "10s"])[0]
tablet = Node("tablet", peers=[relay])
wait_for_convergence([relay, tablet])
tablet.call("PUT", "/v1/kv/order/1?wait=relay", VALUE.encode())
require(poll_until(lambda: relay.get_status()["unreplicated_blocks"] == 0, 60) is not None, "set-up: the tablet has not confirmed the relay's first block")
wipe_node(tablet)
require(poll_until(lambda: {path.split("/")[1] for path in list_value_files()} == {"index"}, 60, 1) is not None, "set-up: the relay has not pruned the write")
stop_node(relay)
disk.run_command(f"umount {disk.mount_point}")
block_text = subprocess.run(["debugfs", "-R", "bmap /data/index 0", f"{WORK_DIRECTORY}/image"], capture_output=True, text=True).stdout.strip()
require(block_text.isdigit(), f"set-up: debugfs has printed {block_text!r}, expected a block number")
if not os.environ.get("TEST_CONTROL"):
    disk.bad_offsets = {int(block_text) * 4096}
disk.run_command(f"mount -o loop,noatime {WORK_DIRECTORY}/fuse/image {disk.mount_point}")
with contextlib.suppress(SystemExit):
    relay.start()
stop_node(relay)
disk.bad_offsets = set()
require(list_value_files(), "set-up: the value is not readable after the fault")

relay.start()
time.sleep(5)
log_message(describe_node(relay), relay.get("order/1"), sorted(os.listdir(relay.data_directory)))
finish_check([] if list_value_files() else [f"the restart has removed the only copy of order/1; a read gives {relay.get('order/1')}"])
