#!/usr/bin/env python3
"""A tablet restarts while its disk fails all reads. Once the disk works again, it must still refuse a revoked tablet.

No byte on the disk changes. The tablet runs on ext4 over a block device that returns EIO. Its revocations, which only a start reads,
are not in the page cache, and its other files still are. The relay is down. TEST_CONTROL=1 fails no read.
"""
import glob, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from failing_disk import *

relay, disk = start_relays(1)[0], FailingDisk()
tablet = Node("tablet", peers=[relay], data_directory=f"{disk.mount_point}/data")
revoked = Node("revoked", peers=[relay, tablet])
wait_for_convergence([relay, tablet, revoked])
stop_node(revoked)
run_cli("fleet", "revoke", CA_DIRECTORY, "--name", revoked.name, "--api", f"127.0.0.1:{relay.api_port}")
wait_until(lambda: b'"revoked"' in tablet.send("GET", "/v1/revocations")[1], 30, "set-up: the revocation on the tablet")
relay.put("written-after-revocation", "confidential")
wait_for_convergence([relay, tablet])
stop_node(relay)
stop_node(tablet)
require(paths := glob.glob(f"{tablet.data_directory}/control/revocations*"), "set-up: the tablet has no revocation file")
for path in paths:
    evict_pages(path)

disk.fails_all_reads = not os.environ.get("TEST_CONTROL")
with contextlib.suppress(SystemExit):  # The start may fail during the outage.
    tablet.start()
disk.fails_all_reads = False
stop_node(tablet)
tablet.start()
log_message("revocations:", tablet.call("GET", "/v1/revocations"), describe_node(tablet))
revoked.start()
has_read = poll_until(lambda: revoked.get("written-after-revocation")[0] == 200, 25) is not None
finish_check(["after the outage and another restart, the tablet has sent a new value to the revoked tablet"] if has_read else [])
