#!/usr/bin/env python3
"""A tablet that receives more history than its disk holds must keep up by pruning, and keep accepting writes."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
relays = start_relays(2)
disk_mib = int(os.environ.get("DISK_MIB", 200))
mount_point = mount_tmpfs("disk", disk_mib)
tablet = Node("tablet", peers=relays, data_directory=f"{mount_point}/data")
wait_for_convergence([*relays, tablet])
for _ in range(disk_mib):  # Twice the disk's size.
    write_overwrites(relays[0], 2 << 20)
    poll_until(lambda: has_converged([relays[0], tablet]), 1, 0.01)
elapsed_s = poll_until(lambda: has_converged([*relays, tablet]) and tablet.send("PUT", "/v1/kv/x", b"1")[0] == 200, 90)
log_message(elapsed_s, shutil.disk_usage(mount_point).free, "B free;", describe_node(tablet))
finish_check(["the tablet is behind or refuses writes 90 s after the last write"] if elapsed_s is None else [])
