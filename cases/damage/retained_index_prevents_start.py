#!/usr/bin/env python3
"""A pruned tablet has an offline write, an index of 70 MiB and 2 MB of free disk space. One bit flips in each table while it is stopped.
Its relay is reachable and has every pruned block, so the tablet must start, upload the write and converge without an operator.

TEST_CONTROL=1 leaves 100 MiB free.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

FREE_BYTES = 2_000_000


def flip_bit(path):
    with contextlib.suppress(FileNotFoundError), open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([file.read(1)[0] ^ 1]), 0)


relay, = start_relays(1)
mount_point, link = mount_tmpfs("disk", 200), Link(relay)
tablet = Node("tablet", peers=[link], data_directory=f"{mount_point}/data", flags=["--retention-bytes", str(32 << 20)])
wait_for_convergence([relay, tablet])
write_overwrites(relay, 70 << 20, key_count=9999)
wait_for_convergence([relay, tablet])
require(poll_until(lambda: tablet.get_status().get("pruned_blocks"), 60) is not None, "set-up: the tablet has not pruned")
time.sleep(3)
link.set_enabled(False)
tablet.put("order/1", "done")
stop_node(tablet)
# The state that the tablet must fetch again is small.
relay.call("POST", "/v1/batch", json.dumps({"operations": [{"key": f"churn/{index:06d}", "delete": True} for index in range(1120)]}).encode())
if os.environ.get("TEST_CONTROL") != "1":
    with open(f"{mount_point}/filler", "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(mount_point).free - FREE_BYTES)
for name in sorted(os.listdir(f"{tablet.data_directory}/index"), reverse=True):
    if name.endswith(".sst"):
        flip_bit(f"{tablet.data_directory}/index/{name}")
link.set_enabled(True)
if all(poll_until(lambda: tablet.start() is not None, 1) is None for _ in range(2)):
    finish_check([f"the tablet does not start: {read_log(tablet).splitlines()[-1].replace(WORK_DIRECTORY, '')}"])
require("rebuilding the index" in read_log(tablet), "set-up: the start has not read the damage")
has_recovered = poll_until(lambda: relay.get("order/1") == (200, "done") and has_converged([relay, tablet]), 60) is not None
finish_check([] if has_recovered else [f"the relay has {relay.get('order/1')} after 60 s: {describe_node(tablet)}"])
