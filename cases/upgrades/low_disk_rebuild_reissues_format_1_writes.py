#!/usr/bin/env python3
"""A pruned tablet has offline writes of the first release and one of this release, and rebuilds its index with 70 MB free.
Its relay has every ancestor, so those blocks must merge as they are: a read with the position of the last write must succeed.

TEST_CONTROL=1 leaves the disk space free.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from upgrade import *
import glob

FREE_BYTES = 70_000_000  # That is above the reserve of 52 MB, and below the ample level.

site = SiteFleet()
relay, tablet, link = site.relays[0], site.ahead, site.ahead_link
site.disconnect_tablets()
site.send_snapshot_to_ahead()
stop_node(tablet)
mount_point = mount_tmpfs("disk", 200)
tablet.data_directory = shutil.copytree(tablet.data_directory, f"{mount_point}/data")
link.set_enabled(True)
tablet.start()
write_overwrites(relay, 2 << 20)
wait_for_convergence([relay, tablet])
link.set_enabled(False)
for index in range(20):
    tablet.put(f"order/{index}", "done")
relay.put("later", "x")
site.upgrade_nodes()
relay.put("upgraded", "x")
position = tablet.put("order/last", "done")["position"]
stop_node(tablet)
with open(f"{mount_point}/filler", "wb") as filler:
    if os.environ.get("TEST_CONTROL") != "1":
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(mount_point).free - FREE_BYTES)
for path in glob.glob(f"{tablet.data_directory}/index/CATALOG*"):
    with open(path, "r+b") as catalog:
        os.pwrite(catalog.fileno(), bytes([catalog.read()[20] ^ 1]), 20)
tablet.start()
require("rebuilding the index" in read_log(tablet), "set-up: the start has not read the damage")
link.set_enabled(True)
tablet.call("POST", "/v1/network-changed")
require(poll_until(lambda: relay.get("order/last")[0] == 200 and has_converged([relay, tablet]), 90) is not None, "set-up: the tablet has not uploaded its writes")
log_message([line for line in read_log(tablet).splitlines() if "written again" in line])
statuses = {node.name: node.send("GET", f"/v1/kv/order/last?after={urllib.parse.quote(position)}")[0] for node in (tablet, relay)}
finish_check([f"{name} answers {status} to a read with the position of an acknowledged write" for name, status in statuses.items() if status != 200])
