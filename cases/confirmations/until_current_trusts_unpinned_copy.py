#!/usr/bin/env python3
"""A photo is on both relays, and in a tablet's cache. relay-1 is replaced, and fetches the photo again over a slow link.
The tablet is connected to relay-0 alone. It is wiped once `until-current` approves that, and relay-0 then loses its disk.

Expected: the approval needs two relays that have the photo now, so relay-1 serves it.
TEST_CONTROL=1 restarts relay-1 with its disk.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

first, = start_relays(1)
link = Link(first)
second, tablet = Node("relay-1", "relay", peers=[link]), Node("tablet", peers=[first])
wait_for_convergence([first, second, tablet])
photo = os.urandom(10 << 20)
tablet.call("PUT", "/v1/attachments/photo", photo)
tablet.call("GET", "/v1/until-current?timeout=60s")

stop_node(second)
if os.environ.get("TEST_CONTROL") != "1":
    shutil.rmtree(second.data_directory)
link.rate = 200_000
second.start()
wait_for_convergence([first, second])
if tablet.send("GET", "/v1/until-current?timeout=8s")[0] != 200:
    link.rate = None
    tablet.call("GET", "/v1/until-current?timeout=90s")
wipe_node(tablet)
wipe_node(first)
status, content = None, b""
with contextlib.suppress(http.client.IncompleteRead):
    status, content, _ = second.send("GET", "/v1/attachments/photo")
finish_check([] if content == photo else [f"until-current approved the wipe, and the loss of one relay then lost the photo (status {status})"])
