#!/usr/bin/env python3
"""A large write fails on a full disk, a later small one succeeds, and the tablet is killed. It must start on a full disk, and serve and upload its writes.

Another program fills a tmpfs, frees it for the small write, and fills it again. A background commit before the kill hides the fault,
so three tablets are tried. TEST_CONTROL=1 leaves out the large write.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *


def fill_disk(mount_point: str, remaining_bytes: int) -> None:
    usage = os.statvfs(mount_point)
    with open(f"{mount_point}/filler", "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, usage.f_bavail * usage.f_frsize - remaining_bytes)


relay = start_relays(1)[0]
for index in range(3):
    link, mount_point, key = Link(relay), mount_tmpfs(f"disk-{index}", 200), f"report/{index}"
    tablet = Node(f"tablet-{index}", peers=[link], data_directory=f"{mount_point}/data")
    wait_for_convergence([relay, tablet])
    link.set_enabled(False)
    tablet.put(key, "started")
    time.sleep(3 + index)

    fill_disk(mount_point, 100000)
    if not os.environ.get("TEST_CONTROL"):
        require(tablet.send("PUT", "/v1/kv/photo", os.urandom(900000))[0] == 507, "set-up: the large write has not failed")
    os.remove(f"{mount_point}/filler")
    wait_until(lambda: tablet.send("PUT", f"/v1/kv/{key}", b"completed")[0] == 200, 30, "set-up: the small write", 0.5)
    tablet.kill()
    fill_disk(mount_point, 0)

    link.set_enabled(True)
    try:
        tablet.start()
    except SystemExit as error:
        require(str(error) != "terminated", "terminated")
        finish_check([f"the tablet does not start: {read_log(tablet).splitlines()[-1].replace(WORK_DIRECTORY, '')}"])
    if poll_until(lambda: tablet.get(key) == relay.get(key) == (200, "completed"), 60) is None:
        finish_check(["the tablet has not served and uploaded its write after 60 s"])
    tablet.kill()
finish_check([])
