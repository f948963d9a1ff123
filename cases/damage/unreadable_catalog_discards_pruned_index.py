#!/usr/bin/env python3
"""The only relay has pruned by --retention-age, so its index has the only copy of a confirmed write. One start cannot read the first block of either copy of index/CATALOG.
Once those blocks are readable again, with every byte intact, a restart must serve the value.

The relay runs on ext4 over a block device with bad sectors. TEST_CONTROL=1 has no bad sector.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from failing_disk import *

VALUE = "7f3a9c1e5b8d20461fe9b7c3"  # No four bytes repeat, so a compressed table has it literally.


def list_value_files():
    return subprocess.run(["grep", "-rlsF", VALUE, "."], cwd=relay.data_directory, capture_output=True, text=True).stdout.split()


disk = FailingDisk()
relay = start_relays(1, data_directory=f"{disk.mount_point}/data", flags=["--retention-age", "10s"])[0]
tablet = Node("tablet", peers=[relay])
wait_for_convergence([relay, tablet])
tablet.call("PUT", "/v1/kv/order/1?wait=relay", VALUE.encode())
require(poll_until(lambda: relay.get_status()["unreplicated_blocks"] == 0, 60) is not None, "set-up: the tablet has not confirmed the relay's block")
wipe_node(tablet)
require(poll_until(lambda: {path.split("/")[1] for path in list_value_files()} == {"index"}, 60, 1) is not None, "set-up: the relay has not pruned the write")
stop_node(relay)
if not os.environ.get("TEST_CONTROL"):
    for name in "CATALOG", "CATALOG.copy":
        disk.add_bad_sector(f"{relay.data_directory}/index/{name}", 0)
with contextlib.suppress(SystemExit):
    relay.start()
stop_node(relay)
disk.bad_offsets = set()

relay.start()
time.sleep(5)
log_message(describe_node(relay), read_log(relay)[-1500:])
finish_check([] if relay.get("order/1")[1] == VALUE else [f"a read of order/1 gives {relay.get('order/1')}, and the files with its value are {list_value_files()}"])
