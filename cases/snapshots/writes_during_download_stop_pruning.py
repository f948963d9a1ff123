#!/usr/bin/env python3
"""A tablet that has written during a snapshot download must still prune for free space, and keep up with later overwrites.

Its disk has 200 MiB, and the live values reach 25 MiB. TEST_CONTROL=1 makes the tablet's writes after the installation instead.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

DISK_MIB = 200


def write_positions(node, is_done):
    while not is_done():
        node.put("position", make_random_text(100))


relay = start_relays(1)[0]
link, mount_point = Link(relay), mount_tmpfs("disk", DISK_MIB)
tablet = Node("tablet", peers=[link], data_directory=f"{mount_point}/data")
wait_for_convergence([relay, tablet])
write_overwrites(relay, 10 << 20)
wait_for_convergence([relay, tablet])
link.set_enabled(False)
write_overwrites(relay, 40 << 20, key_count=80)

link.rate = 2_000_000
link.set_enabled(True)
require(poll_until(lambda: tablet.get_status()["snapshot_bytes"] > 0, 40, 0.05) is not None, "set-up: timeout in the wait for the download")
if not os.environ.get("TEST_CONTROL"):
    write_positions(tablet, lambda: tablet.get_counter("snapshots_installed") > 0)
require(poll_until(lambda: tablet.get_counter("snapshots_installed") > 0, 60, 0.05) is not None, "set-up: timeout in the wait for the installation")
deadline = time.monotonic() + 1
write_positions(tablet, lambda: time.monotonic() > deadline)
link.rate = None
wait_for_convergence([relay, tablet])

for _ in range(DISK_MIB // 2):
    write_overwrites(relay, 2 << 20)
    poll_until(lambda: has_converged([relay, tablet]), 0.5, 0.01)
write_overwrites(relay, 20 << 20, key_count=320, prefix="photo/")
elapsed_s = poll_until(lambda: has_converged([relay, tablet]) and tablet.get_status()["health"]["code"] == "current", 90)
status = tablet.get_status()
log_message(elapsed_s, measure_disk_mib(tablet.data_directory), "MiB used;", describe_node(tablet))
finish_check([] if elapsed_s is not None else [f"90 s after the last write, the tablet lacks {relay.get_status()['merged_blocks'] - status['merged_blocks']} blocks, "
                                               f"uses {measure_disk_mib(tablet.data_directory)} MiB, and reports: {status['health']['message']}"])
