#!/usr/bin/env python3
"""After one device's 1,100 MiB of writes are deleted, a tablet with the documented 1.4 GB must converge. Needs 8 GB of disk."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
relays = start_relays(2)
mount_point = mount_tmpfs("disk", 1335)
tablet, runaway = Node("tablet", peers=relays, data_directory=f"{mount_point}/data"), Node("runaway", peers=relays)
wait_for_convergence([*relays, tablet, runaway])
key_count = 1100
for index in range(key_count):
    runaway.call("PUT", f"/v1/kv/junk/{index}?wait=relay", os.urandom(1 << 20))
    time.sleep(0.05)
    if index % 40 == 0:
        time.sleep(3)
time.sleep(30)
log_message(shutil.disk_usage(mount_point).free >> 20, "MiB free;", describe_node(tablet))
runaway.kill()
relays[0].call("POST", "/v1/batch", json.dumps({"operations": [{"key": f"junk/{index}", "delete": True} for index in range(key_count)]}).encode())
elapsed_s = poll_until(lambda: has_converged([*relays, tablet]), 120)
time.sleep(30)
log_message(elapsed_s, shutil.disk_usage(mount_point).free >> 20, "MiB free;", describe_node(tablet), tablet.send("PUT", "/v1/kv/x", bytes(65536))[0])
finish_check(["the tablet is still full 120 s after the keys were deleted"] if elapsed_s is None else [])
