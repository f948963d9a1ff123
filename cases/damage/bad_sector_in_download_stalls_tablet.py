#!/usr/bin/env python3
"""One sector of a partly downloaded snapshot becomes unreadable, and the relay has pruned the blocks. The tablet must download that part again, and converge.

The tablet runs on ext4 over a block device with one bad sector, and restarts during the download. TEST_CONTROL=1 has no bad sector.
"""
import glob, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from failing_disk import *

relay = start_relays(1, flags=["--retention-age", "2s"])[0]
link, disk = Link(relay), FailingDisk()
# The relay prunes only writes that a peer has confirmed.
confirming_tablet = Node("confirming-tablet", peers=[relay])
tablet = Node("tablet", peers=[link], data_directory=f"{disk.mount_point}/data")
wait_for_convergence([relay, confirming_tablet, tablet])
link.set_enabled(False)
relay.import_chain({"key": f"order/{index}", "value": make_random_text(1000)} for index in range(5000))
wait_until(lambda: relay.get_status()["pruned_blocks"] > 5000, 40, "set-up: pruning")

link.rate = 400000
link.set_enabled(True)
wait_until(lambda: tablet.get_status().get("snapshot_bytes", 0) > 1500000, 60, "set-up: the download")
stop_node(tablet)
if not os.environ.get("TEST_CONTROL"):
    disk.add_bad_sector(max(glob.glob(f"{tablet.data_directory}/partial/snapshot/*"), key=os.path.getsize), 500000)
link.rate = None
tablet.start()

is_converged = poll_until(lambda: has_converged([relay, tablet]), 90) is not None
log_message(describe_node(tablet))
finish_check([] if is_converged else [f"the tablet has not converged after 90 s, and its health is {tablet.get_status()['health']['code']!r}"])
