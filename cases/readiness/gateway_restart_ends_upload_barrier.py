#!/usr/bin/env python3
"""A tablet uploads the earlier writes of a wiped tablet through a gateway tablet, which is killed and restarts at once.
The uploader is back after 3 s, and the wiped tablet must not read backwards. TEST_CONTROL=1 only cuts the uploader's link for those 3 s."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from uploads import Uplink

relay, = start_relays(1)
gateway = Node("gateway", peers=[relay])
uplink, relay_link = Uplink(gateway, 100_000), Link(relay)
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
uplink.set_enabled(False)
if not os.environ.get("TEST_CONTROL"):
    gateway.kill()
    gateway.start()
threading.Timer(3, uplink.set_enabled, [True]).start()  # Without this delay, the redial of holder races with that of gateway.
elapsed_s = poll_until(lambda: writer.get("order/1")[0] == 200, 100, 0.05)
value = writer.get("order/1")[1]
log_message(f"ready after {elapsed_s} s with order/1 = {value!r};", describe_node(writer))
require(value is not None, "set-up: writer is not ready")
redial_s = poll_until(lambda: any(peer["connected"] and peer["name"] == "holder" for peer in gateway.get_status()["peers"]), 30, 0.05)
finish_check([] if value == "done" else [f"writer had shown 'done', and returns {value!r}; holder is connected to gateway {redial_s} s later"])
