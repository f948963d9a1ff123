#!/usr/bin/env python3
"""A tablet writes orders, and the office later deletes or overwrites them. The tablet is restarted 20 times, with one write in each run, and the relay's retention prunes its history.
One bit then flips in each copy of the tablet's index catalog. The rebuild must not repeat the writes that the relay has had all along.

Nothing is cloned or restored, and no two writes are concurrent. The tablet has joined by snapshot. TEST_CONTROL=1 restarts it 5 times."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
KEY_COUNT, RESTART_COUNT = 10, 5 if IS_CONTROL else 20

relay = start_relays(1)[0]
write_overwrites(relay, 24 << 20)
tablet = Node("tablet", peers=[relay])
nodes = [relay, tablet]
wait_for_convergence(nodes)
require(tablet.get_counter("snapshots_installed") == 1, "set-up: the tablet took no snapshot")

# The first checkpoint keeps its segment, and the second repacks its segment. Both have blocks of one writer.
for index in range(KEY_COUNT):
    tablet.put(f"order/{index}", "open")
write_overwrites(relay, 40 << 20)
wait_for_convergence(nodes)
write_overwrites(tablet, 14 << 20, value_bytes=1 << 20, key_count=2, prefix="photo/")
write_overwrites(relay, 40 << 20)
wait_for_convergence(nodes)
relay.delete("order/0")
for index in range(1, KEY_COUNT):
    relay.put(f"order/{index}", "done")
for _ in range(RESTART_COUNT):
    stop_node(tablet)
    tablet.start()
    tablet.call("PUT", "/v1/kv/shift?wait=relay", b"started")

stop_node(relay)
relay.flags = ["--retention-bytes", "1000000"]
relay.start()
wait_for_convergence(nodes)
wait_until(lambda: relay.get_status()["pruned_blocks"] > 1500, 30, "set-up: the relay prunes")
require(not relay.send("GET", "/v1/conflicts")[1], "set-up: there are conflicts before the rebuild")
block_count = relay.get_status()["merged_blocks"]

stop_node(tablet)
for name in ("index/CATALOG", "index/CATALOG.copy"):
    with open(f"{tablet.data_directory}/{name}", "r+b") as catalog:
        os.pwrite(catalog.fileno(), bytes([catalog.read()[20] ^ 1]), 20)
tablet.start()
require("rebuilding the index" in read_log(tablet), "set-up: the tablet has not rebuilt its index")
wait_for_convergence(nodes)
time.sleep(12)
wait_for_convergence(nodes)
status, conflict_count = relay.get_status(), len(relay.send("GET", "/v1/conflicts")[1].splitlines())
values = [version.get("value") for version in relay.call("GET", "/v1/versions/order/0")["versions"]]
is_correct = conflict_count == 0 and status["merged_blocks"] == block_count
finish_check([] if is_correct else [f"the relay has {conflict_count} conflicts, {status['merged_blocks'] - block_count} new blocks, "
                                    f"expected none; the deleted key has the live values {values}"])
