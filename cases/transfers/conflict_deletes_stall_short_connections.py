#!/usr/bin/env python3
"""About 150 kB of deletes must reach a tablet over connections that each carry 60 kB, and so must the write after them.

Twelve tablets have each imported the same 1,200 short keys offline, so each key has twelve versions. The relay deletes the keys, 100 per batch.
TEST_CONTROL=1 lets the tablets import one after the other while online, so that each key has one version.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
WRITER_COUNT = int(os.environ.get("WRITER_COUNT", 12))
CONNECTION_BYTES = int(os.environ.get("CONNECTION_BYTES", 60_000))
KEYS = [f"wo/{index:04d}" for index in range(1200)]

relay, = start_relays(1)
writer_link, link = Link(relay), Link(relay)
writers = [Node(f"writer-{index}", peers=[writer_link]) for index in range(WRITER_COUNT)]
tablet = Node("tablet", peers=[link])
nodes = [relay, tablet, *writers]
wait_for_convergence(nodes)
writer_link.set_enabled(IS_CONTROL)
for writer in writers:
    writer.call("POST", "/v1/import", "".join(json.dumps({"key": key, "value": "open"}) + "\n" for key in KEYS).encode())
    if IS_CONTROL:
        wait_for_convergence(nodes)
writer_link.set_enabled(True)
wait_for_convergence(nodes)
for writer in writers:
    writer.kill()

link.set_enabled(False)
for first in range(0, len(KEYS), 100):
    relay.call("POST", "/v1/batch", json.dumps({"operations": [{"key": key, "delete": True} for key in KEYS[first:first + 100]]}).encode())
relay.put("later", "done")
link.cut_after_bytes, link.rate, link.byte_count = CONNECTION_BYTES, 250_000, 0
merged_count = tablet.get_status()["merged_blocks"]
link.set_enabled(True)
elapsed_s = poll_until(lambda: tablet.get("later")[0] == 200, 70)
log_message(elapsed_s, describe_node(tablet))
finish_check([] if elapsed_s is not None else [
    f"the tablet merged {tablet.get_status()['merged_blocks'] - merged_count} of 13 blocks in 70 s, over {link.cut_count} connections and {link.byte_count / 1e6:.1f} MB"])
