#!/usr/bin/env python3
"""After a completed rebuild of the index, one flipped bit must still cost an offline tablet no unreplicated write.

TEST_CONTROL=1 leaves out the rebuild, and flips the same bit.
"""
import glob, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *


def find_copies(node, marker):
    """Returns (path, offset) of each occurrence of marker in the data directory of node, outside the index."""
    copies = []
    for path in sorted(glob.glob(f"{node.data_directory}/*/*"), reverse=True):
        if os.path.isfile(path) and "/index/" not in path:
            with open(path, "rb") as file:
                content, offset = file.read(), -1
            while (offset := content.find(marker, offset + 1)) >= 0:
                copies.append((path, offset))
    return copies


def flip_bit(path, offset):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


relay = start_relays(1)[0]
link = Link(relay)
tablet = Node("tablet", peers=[link])
wait_for_convergence([relay, tablet])
link.set_enabled(False)
written = {f"reading/{index:05d}": os.urandom(200) for index in range(11500)}
for key, value in written.items():
    tablet.call("PUT", f"/v1/kv/{key}", value)
time.sleep(5)
marker = written["reading/00100"][100:132]
log_message(len(find_copies(tablet, marker)), "copies before the rebuild")

if not os.environ.get("TEST_CONTROL"):
    table_path = max(glob.glob(f"{tablet.data_directory}/index/*.sst"), key=os.path.getsize)
    flip_bit(table_path, os.path.getsize(table_path) // 2)
    tablet.send("POST", "/v1/verify")
    is_rebuilt = poll_until(lambda: tablet.get_counter("index_rebuilds") > 0 and tablet.get_status()["state"] == "ready", 60) is not None
    require(is_rebuilt, "set-up: the tablet has not rebuilt its index")
time.sleep(10)
require(tablet.call("POST", "/v1/verify")["ok"], "set-up: verify has found a problem")
stop_node(tablet)
copies = find_copies(tablet, marker)
log_message(len(copies), "copies before the flipped bit")
require(copies, "set-up: no file has the value")
flip_bit(*copies[0])

link.set_enabled(True)
tablet.start()
poll_until(lambda: has_converged([relay, tablet]), 90)
log_message(describe_node(tablet))
lost_keys = [key for key, value in written.items() if relay.send("GET", f"/v1/kv/{key}")[1] != value]
finish_check([f"one flipped bit has cost {len(lost_keys)} of {len(written)} acknowledged writes"] if lost_keys else [])
