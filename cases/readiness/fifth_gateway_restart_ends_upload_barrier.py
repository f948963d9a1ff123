#!/usr/bin/env python3
"""A tablet uploads the earlier writes of a wiped tablet through a gateway tablet, which restarts five times, 20 s apart.
The uploader is back 3 s after each restart, and the wiped tablet must not read backwards. TEST_CONTROL=1 leaves out the fifth restart, but not its cut."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from uploads import Uplink

relay, = start_relays(1)
gateway = Node("gateway", peers=[relay])
uplink, relay_link = Uplink(gateway, 20_000), Link(relay)
holder = Node("holder", peers=[uplink])
site_link = Link(holder)
writer = Node("writer", peers=[relay_link, site_link])
relay.put("order/1", "open")
wait_for_convergence([relay, gateway, holder, writer])
time.sleep(5)  # The relay learns the mark of writer.
for link in (uplink, relay_link):
    link.set_enabled(False)
for index in range(60):
    writer.call("PUT", f"/v1/kv/photo/{index}", os.urandom(50_000))
writer.put("order/1", "done")
require(poll_until(lambda: holder.get("order/1")[1] == "done", 60) is not None, "set-up: holder lacks the write")
wipe_node(writer)
site_link.set_enabled(False)
for link in (uplink, relay_link):
    link.set_enabled(True)
require(poll_until(lambda: relay.send("GET", "/v1/kv/photo/0")[0] == 200, 60) is not None, "set-up: the upload has not started")
writer.start()
require(poll_until(lambda: "holder" in writer.get_status()["awaited_devices"], 20) is not None, "set-up: writer does not await holder")
for index in range(5):
    require(writer.get("order/1")[0] != 200, f"set-up: writer is ready after {index} restarts")
    uplink.set_enabled(False)
    if index < 4 or not os.environ.get("TEST_CONTROL"):
        gateway.kill()
        gateway.start()
    time.sleep(3)
    uplink.set_enabled(True)
    poll_until(lambda: writer.get("order/1")[0] == 200, 17)  # The relay awaits the upload for 15 s, and the next round follows.
uplink.rate = 1_000_000
require(poll_until(lambda: writer.get("order/1")[0] == 200, 60, 0.05) is not None, "set-up: writer is not ready")
value = writer.get("order/1")[1]
finish_check([] if value == "done" else [f"writer had shown 'done', and returns {value!r}: {describe_node(writer)}"])
