#!/usr/bin/env python3
"""A wiped tablet has staged 100 MiB of its own overwrites, and its disk fills up while it is offline. The operator runs drop-staged, which has no space to carry them.
The relay then returns with all blocks, so the tablet must free them and converge, as it does without the drop.

TEST_CONTROL=1 leaves out the drop.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

set_up()
relay = Node("relay", "relay", initialize=True, flags=["--snapshot-min-bytes", str(1 << 40)])
link = Link(relay)
mount_point = mount_tmpfs("disk", 300)
tablet = Node("tablet", peers=[link], data_directory=f"{mount_point}/data")
wait_for_convergence([relay, tablet])
ancestor = tablet.put("orders/0", "done")["block"]
write_overwrites(tablet, 100 << 20)
wait_for_convergence([relay, tablet])
wipe_node(tablet)
relay.set_faults(withhold=[ancestor], mode="error")
tablet.start()
require(poll_until(lambda: tablet.get_status()["staged_blocks"] == 1600, 60) is not None, "set-up: the tablet has not staged its writes")
link.set_enabled(False)
tablet.call("POST", "/v1/force-ready")
with open(f"{mount_point}/other-program", "wb") as file:
    os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(mount_point).free - (10 << 20))
require(poll_until(lambda: tablet.get_status().get("disk_full"), 30) is not None, "set-up: the tablet does not report a full disk")
if not os.environ.get("TEST_CONTROL"):
    log_message(tablet.send("DELETE", "/v1/staged")[:2])

relay.set_faults()
link.set_enabled(True)
tablet.call("POST", "/v1/network-changed")
elapsed_s = poll_until(lambda: has_converged([relay, tablet]), 90)
log_message(f"convergence took {elapsed_s} s")
finish_check([f"no convergence within 90 s, with {measure_disk_mib(tablet.data_directory)} MiB in use: {describe_node(tablet)}"] if elapsed_s is None else [])
