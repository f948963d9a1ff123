#!/usr/bin/env python3
"""Where the node cannot call statx, as on Android, a data directory that `rsync -a --delete` rolls back must not be served offline.
ext4 gives the restored anchor its freed inode number, and rsync keeps the modification time that replaces the birth time.
A seccomp filter makes statx fail with ENOSYS, which selects the code that Android runs. TEST_ALLOW_STATX=1 is the control.
It needs x86-64, rsync and a loop device."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import ctypes, struct
import fleet
from faults import *


def disable_statx():
    """Applies to this process and its children."""
    instructions = ((0x20, 0, 0, 0), (0x15, 0, 1, 332), (0x06, 0, 0, 0x50000 | 38), (0x06, 0, 0, 0x7FFF0000))
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *instruction) for instruction in instructions))
    require(ctypes.CDLL(None).prctl(22, 2, struct.pack("HP", len(instructions), ctypes.addressof(program)), 0, 0) == 0, "prctl(PR_SET_SECCOMP) failed")


def restart_tablet(restart_count):
    for _ in range(restart_count):
        stop_node(tablet)
        tablet.start()
        tablet.put("other", "x")


image_path, mount_point = f"{WORK_DIRECTORY}/ext4.img", f"{WORK_DIRECTORY}/ext4"
os.mkdir(mount_point)
subprocess.run(["mkfs.ext4", "-q", image_path, "256M"], check=True, capture_output=True)
subprocess.run(["mount", "-o", "loop", image_path, mount_point], check=True)
fleet._mount_points.append(mount_point)
if "TEST_ALLOW_STATX" not in os.environ:
    disable_statx()
relay, = start_relays(1, flags=["--mdns=false"])
link = Link(relay)
tablet = Node("tablet", peers=[link], data_directory=f"{mount_point}/data", flags=["--mdns=false"])
failures, round_count = [], 90
for index in range(round_count):
    link.set_enabled(True)
    wait_for_convergence([relay, tablet])
    restart_tablet(index % 3)
    tablet.put("order", f"open {index}")
    wait_for_convergence([relay, tablet])
    stop_node(tablet)
    backup_directory = f"{WORK_DIRECTORY}/backup-{index}"
    subprocess.run(["cp", "-a", tablet.data_directory, backup_directory], check=True)
    tablet.start()
    tablet.put("order", f"done {index}")
    restart_tablet(index // 3 % 3)
    wait_for_convergence([relay, tablet])
    stop_node(tablet)
    link.set_enabled(False)
    subprocess.run(["rsync", "-a", "--delete", backup_directory + "/", tablet.data_directory], check=True)
    tablet.start()
    if (reply := tablet.get("order")) == (200, f"open {index}"):
        failures.append(f"restore {index}: the tablet is {tablet.get_status()['state']} and returns {reply[1]!r} after it acknowledged 'done {index}'")
print(f"{len(failures)} of {round_count} restores went undetected")
finish_check(failures[:3])
