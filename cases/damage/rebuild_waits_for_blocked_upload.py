#!/usr/bin/env python3
"""A pruned tablet has 130,000 offline writes and 1.5 reserves of free space, and damage to its index prevents their upload.
Once it reaches its relay, it must rebuild the index and deliver them.

TEST_CONTROL=1 leaves all disk space free.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *
import glob


def fill_disk(name):
    if os.environ.get("TEST_CONTROL") != "1":
        with open(f"{mount_point}/{name}", "wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, max(1, shutil.disk_usage(mount_point).free - (152 << 20)))


relay, = start_relays(1)
mount_point, link = mount_tmpfs("disk", 400), Link(relay)
write_overwrites(relay, 24 << 20)
tablet = Node("tablet", peers=[link], data_directory=f"{mount_point}/data")
wait_for_convergence([relay, tablet])
link.set_enabled(False)
tablet.import_chain({"key": f"s/{index}", "value": make_random_text(200)} for index in range(130_000))
stop_node(tablet)
fill_disk("first_filler")  # The value cache then stays empty.
tablet.start()
for path in glob.glob(f"{tablet.data_directory}/index/*.sst"):
    with contextlib.suppress(FileNotFoundError), open(path, "r+b") as table:
        for offset in range(0, os.path.getsize(path) * 9 // 10, 2000):
            os.pwrite(table.fileno(), bytes([os.pread(table.fileno(), 1, offset)[0] ^ 1]), offset)
tablet.send("POST", "/v1/verify")
require(poll_until(lambda: "the index is corrupt" in read_log(tablet), 10) is not None, "set-up: the tablet has not read the damage")
fill_disk("second_filler")
link.set_enabled(True)
tablet.call("POST", "/v1/network-changed")
if poll_until(lambda: relay.get("s/129999")[0] == 200, 45) is None:
    finish_check([f"after 45 s the relay has {relay.get_status()['merged_blocks']} blocks, and the tablet's action is "
                  f"{tablet.get_status()['health']['action']!r}: {describe_node(tablet)}"])
