#!/usr/bin/env python3
"""A tablet forwards 3,000 blocks of another tablet to the root at 500 kB/s, in about 20 s. After that upload has begun, a cut-off relay with the same blocks
returns over a link of 20 kB/s. The root and the tablet must still converge within 60 s.

TEST_CONTROL=1 leaves the relay cut off.
Observed: the root stops the upload for a trial of the relay, and never returns the lease to the tablet, which was 25 times as fast.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *
from uploads import *

BLOCK_COUNT = 3000

root = start_relays(1)[0]
relay_link, tablet_link = Uplink(root, 20_000), Uplink(root, 500_000)
site = Node("site", "relay", peers=[relay_link])
writer = Node("writer", peers=[site])
writer_link = Link(writer)
tablet = Node("tablet", peers=[tablet_link, writer_link])
wait_for_convergence([root, site, tablet, writer])
for link in (relay_link, tablet_link):
    link.set_enabled(False)
write_backlog(writer, BLOCK_COUNT, 4000)
wait_for_convergence([site, tablet, writer])
writer_link.set_enabled(False)
tablet_link.set_enabled(True)
tablet.call("POST", "/v1/network-changed")
wait_for_upload_start(root, writer)
if not os.environ.get("TEST_CONTROL"):
    relay_link.set_enabled(True)
    site.call("POST", "/v1/network-changed")
elapsed_s = poll_until(lambda: has_converged([root, tablet]), 75)
log_message("convergence:", elapsed_s, describe_node(root), describe_node(tablet))
merged_count = root.get_status()["merged_blocks"]
finish_check([f"75 s after the upload began the root has {merged_count} of {BLOCK_COUNT + 1} blocks"] if elapsed_s is None else [])
