#!/usr/bin/env python3
"""If a pack file with unreplicated writes is missing, verify must report a problem, or the node must store those writes twice again.

The script then flips one bit in a remaining instance of one value, which must lose nothing. TEST_CONTROL=1 removes no file.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *


def find_marker(node):
    """Returns (path, offset) for each instance of MARKER outside the index."""
    locations = []
    for directory, _, names in os.walk(node.data_directory):
        for name in names if not directory.endswith("index") else []:
            with open(f"{directory}/{name}", "rb") as file:
                content, offset = file.read(), -1
            while (offset := content.find(MARKER, offset + 1)) >= 0:
                locations.append((f"{directory}/{name}", offset))
    return locations


def write_filler(node, prefix):
    """Writes enough keys for a checkpoint."""
    node.call("POST", "/v1/import?batch_size=1", "".join(json.dumps({"key": f"{prefix}/{index:06d}" + "k" * 1000, "value": "completed"}) + "\n" for index in range(9000)).encode())


VALUE = os.urandom(400_000)
MARKER = VALUE[200_000:200_032]
relay = start_relays(1)[0]
link = Link(relay)
tablet = Node("tablet", peers=[link])
wait_for_convergence([relay, tablet])
link.set_enabled(False)
write_filler(tablet, "before")
tablet.call("PUT", "/v1/kv/photo", VALUE)
write_filler(tablet, "after")
time.sleep(6)
stop_node(tablet)
log_message("before:", [os.path.relpath(path, tablet.data_directory) for path, _ in find_marker(tablet)])
require(pack_paths := [path for path, _ in find_marker(tablet) if path.endswith(".pack")], "set-up: the value is in no pack file")
if not os.environ.get("TEST_CONTROL"):
    os.remove(pack_paths[0])
tablet.start()
wait_until(lambda: tablet.get_status()["state"] == "ready", 20, "set-up: the tablet is ready")
report = tablet.call("POST", "/v1/verify")
time.sleep(10)
locations = find_marker(tablet)
log_message(f"verify: {str(report)[:300]}; {len(locations)} instances;", describe_node(tablet))
failures = [f"verify is ok, and the unreplicated write is stored {len(locations)} time"] if report["ok"] and len(locations) < 2 else []
stop_node(tablet)
with open(locations[0][0], "r+b") as file:
    os.pwrite(file.fileno(), bytes([MARKER[0] ^ 1]), locations[0][1])
link.set_enabled(True)
tablet.start()
if poll_until(lambda: has_converged([relay, tablet]) and relay.send("GET", "/v1/kv/photo")[1] == VALUE, 60) is None:
    failures.append(f"after one flipped bit, the relay returns {relay.send('GET', '/v1/kv/photo')[0]} for the write; {describe_node(tablet)}")
log_message(describe_node(tablet))
finish_check(failures)
