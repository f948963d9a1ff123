#!/usr/bin/env python3
"""All copies of a tablet's last write of the first release, which no peer has, are destroyed with the index. The tablet catches up by snapshot.
That snapshot could hide the block, so the tablet asks the relay. It must then report lost_writes.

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
relay.import_chain({"key": f"churn/{index % 16}", "value": make_random_text(4096)} for index in range(6000))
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
wait_for_convergence(nodes)
require(tablet.get_status()["pruned_blocks"] > 0, "set-up: the tablet took no snapshot")
is_reported = poll_until(lambda: tablet.get_status()["lost_blocks"] > 0, 45) is not None
finish_check([] if is_reported else [f"the write is destroyed, but lost_blocks is 0: {describe_node(tablet)}"])
