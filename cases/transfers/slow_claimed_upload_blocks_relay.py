#!/usr/bin/env python3
"""A tablet forwards 1,000 blocks to the root at 20 kB/s, and a second tablet then forwards them to the other relay on a fast link.
Unrelated writes must pass between the relays without waiting for the slow tablet.

TEST_CONTROL=1 keeps the second tablet's link cut.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from uploads import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"

relays = sort_root_first(start_relays(2))
slow_link, fast_link = Uplink(relays[0], 20_000), Link(relays[1])
writer = Node("writer", peers=[writer_link := Link(relays[0])])
site_link = Link(writer)
slow, fast = Node("slow", peers=[slow_link, site_link]), Node("fast", peers=[fast_link, site_link])
wait_for_convergence([*relays, writer, slow, fast])
for link in (writer_link, slow_link, fast_link):
    link.set_enabled(False)
write_backlog(writer, 1000, 2400)
wait_for_convergence([writer, slow, fast])
site_link.set_enabled(False)
slow_link.set_enabled(True)
slow.call("POST", "/v1/network-changed")
wait_for_upload_start(relays[0], writer)
fast_link.set_enabled(not IS_CONTROL)
fast.call("POST", "/v1/network-changed")
finish_check(check_write_latency(relays, duration_s=20, limit_s=4))
