#!/usr/bin/env python3
"""A tablet of caf0db8 has its whole log, an offline write and 10 MB of free disk space. One bit flips in its index catalog while it is stopped for the upgrade.
It has never pruned, so it must rebuild the index, start and upload the write without an operator.

TEST_CONTROL=1 starts this release once before the damage.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *
import glob

FREE_BYTES = 10_000_000

relay, = start_relays(1, binary=build_release("caf0db8"))
mount_point = mount_tmpfs("disk", 2000)
tablet = Node("tablet", peers=[relay], data_directory=f"{mount_point}/data", binary=relay.binary)
wait_for_convergence([relay, tablet])
for seed in range(60):
    relay.call("POST", "/v1/import", "".join(json.dumps(order) + "\n" for order in generate_orders(10000, seed)).encode())
    wait_for_convergence([relay, tablet])
stop_node(relay)
tablet.put("order/1", "done")
require(not tablet.get_status().get("pruned_blocks"), "set-up: the tablet has pruned")
stop_node(tablet)
relay.binary = tablet.binary = BINARY
if os.environ.get("TEST_CONTROL") == "1":
    tablet.start()
    stop_node(tablet)
relay.start()
with open(f"{mount_point}/filler", "wb") as filler:
    os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(mount_point).free - FREE_BYTES)
for path in glob.glob(f"{tablet.data_directory}/index/CATALOG*"):
    with open(path, "r+b") as catalog:
        os.pwrite(catalog.fileno(), bytes([catalog.read()[20] ^ 1]), 20)
if poll_until(lambda: tablet.start() is not None, 1) is None:
    finish_check([f"the tablet does not start: {read_log(tablet).splitlines()[-1].replace(WORK_DIRECTORY, '')}"])
require("rebuilding the index" in read_log(tablet), "set-up: the start has not read the damage")
has_uploaded = poll_until(lambda: relay.get("order/1") == (200, "done"), 60) is not None
finish_check([] if has_uploaded else [f"the relay lacks the write after 60 s: {describe_node(tablet)}"])
