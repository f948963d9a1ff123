#!/usr/bin/env python3
"""Default flags: a tablet receives more than its disk holds while one of two relays is down. It must prune and converge."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
relays = start_relays(2)
mount_point = mount_tmpfs("disk", 700)
tablet = Node("tablet", peers=relays, data_directory=f"{mount_point}/data")
wait_for_convergence([*relays, tablet])
relays[1].kill()
for _ in range(250):  # 1,000 MiB for a disk of 700 MiB.
    write_overwrites(relays[0], 4 << 20, 256 << 10)
    poll_until(lambda: has_converged([relays[0], tablet]), 1, 0.01)
write_overwrites(relays[0], 8 << 20, 256 << 10)
relays[1].start()
wait_for_convergence(relays, 120)
received_bytes = tablet.get_counter("bytes_received")
elapsed_s = poll_until(lambda: has_converged([*relays, tablet]), 120)
log_message(elapsed_s, shutil.disk_usage(mount_point).free, "B free;", tablet.get_counter("bytes_received") - received_bytes, "B received while waiting;",
            describe_node(tablet), tablet.send("PUT", "/v1/kv/x", bytes(8192))[0])
finish_check(["the tablet did not prune in 120 s, with 700 MiB of history that two relays hold"] if elapsed_s is None else [])
