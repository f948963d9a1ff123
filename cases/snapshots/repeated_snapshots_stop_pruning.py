#!/usr/bin/env python3
"""A tablet that has caught up by snapshot three times must still prune for free space, and keep up with later writes.

It receives 8 MiB as 128 blocks between two snapshots, and writes nothing itself. Its disk has 200 MiB, and the live values reach 21 MiB.
TEST_CONTROL=1 sends those 8 MiB as 1,024 blocks.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

DISK_MIB, SNAPSHOT_COUNT = 200, 3
VALUE_BYTES = 8 << 10 if os.environ.get("TEST_CONTROL") else 64 << 10

relay = start_relays(1)[0]
mount_point = mount_tmpfs("disk", DISK_MIB)
tablet = Node("tablet", peers=[relay], data_directory=f"{mount_point}/data")
wait_for_convergence([relay, tablet])
for _ in range(SNAPSHOT_COUNT):
    write_overwrites(relay, 8 << 20, VALUE_BYTES)
    wait_for_convergence([relay, tablet])
    stop_node(tablet)
    write_overwrites(relay, 40 << 20)
    tablet.start()
    require(poll_until(lambda: tablet.get_counter("snapshots_installed") > 0, 30) is not None, "set-up: the tablet has installed no snapshot")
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
