#!/usr/bin/env python3
"""A pruned tablet writes offline until its disk refuses a write, and one bit flips in each copy of the catalog of its index, which then does not open.
Once the tablet reaches its relay, all acknowledged writes must arrive there.

TEST_CONTROL=1 flips no bit.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *
import glob

relay, = start_relays(1)
mount_point, link = mount_tmpfs("disk", 200), Link(relay)
write_overwrites(relay, 24 << 20)
tablet = Node("tablet", peers=[link], data_directory=f"{mount_point}/data")
wait_for_convergence([relay, tablet])
require(tablet.get_status()["pruned_blocks"] > 0, "set-up: the tablet has taken no snapshot")
link.set_enabled(False)
write_count = 0
while (status := tablet.send("PUT", f"/v1/kv/photo/{write_count}", os.urandom(60000))[0]) == 200:
    write_count += 1
require(status == 507, f"set-up: a write has returned {status}")
stop_node(tablet)
if os.environ.get("TEST_CONTROL") != "1":
    for path in glob.glob(f"{tablet.data_directory}/index/CATALOG*"):
        with open(path, "r+b") as catalog:
            os.pwrite(catalog.fileno(), bytes([os.pread(catalog.fileno(), 1, 20)[0] ^ 1]), 20)
tablet.start()
link.set_enabled(True)
tablet.call("POST", "/v1/network-changed")
if poll_until(lambda: relay.send("GET", f"/v1/kv/photo/{write_count - 1}")[0] == 200, 90) is None:
    finish_check([f"after 90 s the relay lacks the last of {write_count} writes; {shutil.disk_usage(mount_point).free} bytes are free, "
                  f"the export answers {tablet.send('GET', '/v1/staged')[0]}, and {describe_node(tablet)}"])
