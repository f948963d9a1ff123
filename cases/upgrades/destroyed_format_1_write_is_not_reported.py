#!/usr/bin/env python3
"""A tablet of the first release has an offline write, and is upgraded. All copies of that write, its last one, are then destroyed, with the index.
The write must reach the relay, or the tablet must report lost_writes.

TEST_CONTROL=1 upgrades the fleet before the write."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"


first_binary = BINARY if IS_CONTROL else build_release("fbfa372")
set_up()
relay = Node("relay", "relay", initialize=True, binary=first_binary)
link = Link(relay)
tablet = Node("tablet", peers=[link], binary=first_binary)
nodes = [relay, tablet]
wait_for_convergence(nodes)
link.set_enabled(False)
write_overwrites(tablet, 4 << 20)
photo = os.urandom(300_000)
tablet.call("PUT", "/v1/kv/photo", photo)
for node in nodes:
    stop_node(node)
    node.binary = BINARY
    node.start()
require(tablet.get_status()["unreplicated_blocks"] > 0, "set-up: the write is not unreplicated")
stop_node(tablet)
require(damage_all_copies(tablet, photo[150_000:150_024]) > 0, "set-up: the value has no copy")
shutil.rmtree(f"{tablet.data_directory}/values", ignore_errors=True)  # docs/formats.md allows this.
shutil.rmtree(f"{tablet.data_directory}/index")
link.set_enabled(True)
tablet.start()
is_accounted = poll_until(lambda: relay.send("GET", "/v1/kv/photo")[1] == photo or tablet.get_status()["lost_blocks"] > 0, 45) is not None
finish_check([] if is_accounted else [f"the relay answers {relay.get('photo')[0]} and the tablet {tablet.get('photo')[0]}, but lost_blocks is 0: {describe_node(tablet)}"])
