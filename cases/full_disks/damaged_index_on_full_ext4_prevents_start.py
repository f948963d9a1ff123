#!/usr/bin/env python3
"""Another program fills the ext4 disk of a stopped, pruned tablet that has an offline write and `index/RESERVE`, and one bit flips in each index catalog.
The tablet must start, since it may use that reserve.

TEST_CONTROL=1 removes `index/RESERVE` just before the start, as the start itself should.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *
import fleet, glob


def mount_ext4(name, size_mib):
    mount_point = f"{WORK_DIRECTORY}/{name}"
    os.mkdir(mount_point)
    command = f"truncate -s {size_mib}M {mount_point}.img && mkfs.ext4 -q -m 0 -b 4096 {mount_point}.img && mount -o loop {mount_point}.img {mount_point}"
    require(subprocess.run(command, shell=True).returncode == 0, "set-up: cannot mount an ext4 image")
    fleet._mount_points.append(mount_point)
    return mount_point


relay, = start_relays(1)
mount_point, link = mount_ext4("disk", 220), Link(relay)
tablet = Node("tablet", peers=[link], data_directory=f"{mount_point}/data", flags=["--retention-bytes", str(32 << 20)])
wait_for_convergence([relay, tablet])
write_overwrites(relay, 50 << 20)
wait_for_convergence([relay, tablet])
require(poll_until(lambda: tablet.get_status().get("pruned_blocks"), 60) is not None, "set-up: the tablet has not pruned")
link.set_enabled(False)
tablet.put("order/1", "done")
stop_node(tablet)
reserve_path = f"{tablet.data_directory}/index/RESERVE"
log_message("RESERVE has", os.path.exists(reserve_path) and os.path.getsize(reserve_path), "bytes")
with open(f"{mount_point}/filler", "wb", buffering=0) as filler:
    # Delayed allocation returns some blocks at each sync.
    for chunk_bytes in (1 << 20, 4096, 4096):
        with contextlib.suppress(OSError):
            while True:
                filler.write(bytes(chunk_bytes))
        os.fsync(filler.fileno())
for path in glob.glob(f"{tablet.data_directory}/index/CATALOG*"):
    with open(path, "r+b") as catalog:
        os.pwrite(catalog.fileno(), bytes([catalog.read()[20] ^ 1]), 20)
if os.environ.get("TEST_CONTROL") == "1":
    os.remove(reserve_path)
if all(poll_until(lambda: tablet.start() is not None, 1) is None for _ in range(2)):
    finish_check([f"the tablet does not start: {read_log(tablet).splitlines()[-1].replace(WORK_DIRECTORY, '')}"])
require("rebuilding the index" in read_log(tablet), "set-up: the start has not read the damage")
