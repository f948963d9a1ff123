#!/usr/bin/env python3
"""A tablet forwards 1,000 blocks of its cut-off relay, and one later block of another tablet, to the root. That relay then returns with the 1,000.
The root must receive at most 1.1 copies of each.

TEST_CONTROL=1 restores the relay's link after the upload.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from uploads import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
BLOCK_COUNT = 1000

root = start_relays(1)[0]
relay_link, tablet_link = Link(root), Uplink(root, 100_000)
site = Node("site", "relay", peers=[relay_link])
site_link = Link(site)
tablet = Node("tablet", peers=[tablet_link, site_link])
other = Node("other", peers=[tablet])
wait_for_convergence([root, site, tablet, other])
for link in (relay_link, tablet_link):
    link.set_enabled(False)
write_backlog(site, BLOCK_COUNT, 1200)
wait_for_convergence([site, tablet])
site_link.set_enabled(False)
wait_for_convergence([tablet, other])
other.put("order/1", "done")
wait_for_convergence([tablet, other])
tablet_link.set_enabled(True)
tablet.call("POST", "/v1/network-changed")
wait_for_upload_start(root, site)
if IS_CONTROL:
    wait_for_convergence([root, tablet])
relay_link.set_enabled(True)
site.call("POST", "/v1/network-changed")
wait_for_convergence([root, site, tablet])
time.sleep(8)
copy_count = 1 + root.get_counter("blocks_duplicate") / BLOCK_COUNT
log_message("copies:", copy_count)
finish_check([f"the root received {copy_count:.2f} copies of each block, expected at most 1.1"] if copy_count > 1.1 else [])
