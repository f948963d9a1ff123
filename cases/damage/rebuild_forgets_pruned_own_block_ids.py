#!/usr/bin/env python3
"""A tablet writes a key twice and prunes those blocks. One bit of its index flips, and it rebuilds the index from a snapshot of the relay.
Offline again, it must still recognize the CID of its own first write. TEST_CONTROL=1 flips no bit."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
import glob
UNRELATED_VALUE = os.urandom(4096)
IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))


def flip_bit_of_unrelated_value():
    flip_count = 0
    for path in glob.glob(f"{tablet.data_directory}/index/*.sst"):
        with open(path, "r+b") as file:
            if (offset := file.read().find(UNRELATED_VALUE[2000:2016])) >= 0:
                flip_count += os.pwrite(file.fileno(), bytes([UNRELATED_VALUE[2000] ^ 1]), offset)
    require(flip_count, "set-up: no index file of the tablet contains the unrelated value")


relay, = start_relays(1)
write_overwrites(relay, 24 << 20)
link = Link(relay)
tablet = Node("tablet", peers=[link], flags=["--retention-age", "4s"])
wait_for_convergence([relay, tablet])
tablet.call("PUT", "/v1/kv/archive/photo", UNRELATED_VALUE)
block = tablet.put("order", "assigned")["block"]
tablet.put("order", "done")
wait_for_convergence([relay, tablet])
wait_until(lambda: (status := tablet.get_status())["pruned_blocks"] == status["merged_blocks"], 60, "set-up: the prune")
stop_node(relay)  # A restart drops the view of the first snapshot, which predates the writes.
relay.start()
stop_node(tablet)
if not IS_CONTROL:
    flip_bit_of_unrelated_value()
tablet.start()
wait_until(lambda: tablet.send("GET", "/v1/kv/archive/photo")[0] == 200, 60, "set-up: the rebuild")
wait_for_convergence([relay, tablet])
require(tablet.get_counter("index_rebuilds") == (not IS_CONTROL), "set-up: unexpected count of rebuilds")
link.set_enabled(False)
status = tablet.send("GET", f"/v1/kv/order?after={block}")[0]
finish_check([f"?after= with the CID of the tablet's own pruned block returned {status} offline, expected 200"] if status != 200 else [])
