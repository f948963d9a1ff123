#!/usr/bin/env python3
"""A tablet that joined by snapshot writes a key twice. One bit of its index flips, and it rebuilds the index with the relay in reach.
Offline again, it must still recognize the CID of its own first write: ?after=CID must answer 200, not 504.
Default settings. TEST_CONTROL=1 flips no bit."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
import glob
UNRELATED_VALUE = os.urandom(4096)


def flip_bit_of_unrelated_value():
    for path in glob.glob(f"{tablet.data_directory}/index/*"):
        with open(path, "r+b") as file:
            if (offset := file.read().find(UNRELATED_VALUE[2000:2016])) >= 0:
                return os.pwrite(file.fileno(), bytes([UNRELATED_VALUE[2000] ^ 1]), offset)
    sys.exit("set-up: no index file of the tablet contains the unrelated value")


relay, = start_relays(1)
relay.call("PUT", "/v1/kv/archive/photo", UNRELATED_VALUE)
write_overwrites(relay, 24 << 20)
link = Link(relay)
tablet = Node("tablet", peers=[link])
wait_for_convergence([relay, tablet])
block = tablet.put("order", "assigned")["block"]
tablet.put("order", "done")
wait_for_convergence([relay, tablet])
stop_node(relay)  # A restart drops the view of the first snapshot, which predates the writes.
relay.start()
stop_node(tablet)
if not os.environ.get("TEST_CONTROL"):
    flip_bit_of_unrelated_value()
tablet.start()
wait_until(lambda: tablet.send("GET", "/v1/kv/archive/photo")[0] == 200, 60, "set-up: the rebuild")
wait_for_convergence([relay, tablet])
link.set_enabled(False)
status = tablet.send("GET", f"/v1/kv/order?after={block}")[0]
finish_check([f"?after= with the CID of the tablet's own merged block returned {status} offline, expected 200"] if status != 200 else [])
