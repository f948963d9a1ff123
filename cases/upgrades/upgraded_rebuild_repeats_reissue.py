#!/usr/bin/env python3
"""Under the second release, both copies of a tablet's offline write are destroyed. It reissues its later writes, and the operator acknowledges the loss. The fleet is upgraded,
and the office deletes or overwrites those keys. One bit then flips in each catalog copy. The rebuild must not reissue those writes again, or report another loss.

The tablet has joined by snapshot, and no two writes are concurrent. TEST_CONTROL=1 upgrades the fleet before the first damage."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
KEY_COUNT = 5
# This release has two further copies in its journal.
COPY_COUNT = 4 if IS_CONTROL else 2

first_binary = BINARY if IS_CONTROL else build_release("caf0db8")
set_up()
relay = Node("relay", "relay", initialize=True, binary=first_binary)
write_overwrites(relay, 24 << 20)
link = Link(relay)
tablet = Node("tablet", peers=[link], binary=first_binary)
nodes = [relay, tablet]
wait_for_convergence(nodes)
require(tablet.get_counter("snapshots_installed") == 1, "set-up: the tablet took no snapshot")
link.set_enabled(False)
photo = os.urandom(2000)
tablet.call("PUT", "/v1/kv/photo", photo)
for index in range(KEY_COUNT):
    tablet.put(f"order/{index}", "open")
stop_node(tablet)
require(damage_all_copies(tablet, photo[1000:1024]) == COPY_COUNT, f"set-up: the value does not have {COPY_COUNT} copies")
link.set_enabled(True)
tablet.start()
wait_for_convergence(nodes)
require(tablet.get_status()["reissued_blocks"] == KEY_COUNT and relay.get("order/0") == (200, "open"), "set-up: the tablet has not reissued its writes")
run_cli("acknowledge-loss", "--data", tablet.data_directory, binary=first_binary)
orphan_directory = f"{tablet.data_directory}/orphans"
wait_until(lambda: not os.path.isdir(orphan_directory) or not os.listdir(orphan_directory), 30, "set-up: the tablet removes its orphans")

for node in nodes:
    stop_node(node)
    node.binary = BINARY
    node.start()
relay.delete("order/0")
for index in range(1, KEY_COUNT):
    relay.put(f"order/{index}", "done")
wait_for_convergence(nodes)
require(not relay.send("GET", "/v1/conflicts")[1], "set-up: there are conflicts before the rebuild")

stop_node(tablet)
for name in ("index/CATALOG", "index/CATALOG.copy"):
    with open(f"{tablet.data_directory}/{name}", "r+b") as catalog:
        os.pwrite(catalog.fileno(), bytes([catalog.read()[20] ^ 1]), 20)
tablet.start()
require("rebuilding the index" in read_log(tablet), "set-up: the tablet has not rebuilt its index")
wait_for_convergence(nodes)
time.sleep(12)
wait_for_convergence(nodes)
status, conflict_count = tablet.get_status(), len(relay.send("GET", "/v1/conflicts")[1].splitlines())
values = [version.get("value") for version in relay.call("GET", "/v1/versions/order/0")["versions"]]
is_correct = conflict_count == 0 and status["lost_blocks"] == 0
finish_check([] if is_correct else [f"the relay has {conflict_count} conflicts, and the deleted key has the live values {values}; "
                                    f"the tablet reports lost_blocks={status['lost_blocks']} and reissued_blocks={status['reissued_blocks']}, expected none"])
