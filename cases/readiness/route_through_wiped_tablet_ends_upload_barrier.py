#!/usr/bin/env python3
"""A tablet slowly uploads the earlier writes of a wiped tablet through a forwarding tablet, which stays connected to its gateway and takes a shorter route
through the wiped tablet. The wiped tablet must not read backwards. TEST_CONTROL=1 keeps the route."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from uploads import Uplink


def get_source(node: Node) -> str | None:
    return next((peer["name"] for peer in node.get_status()["peers"] if peer.get("relation") == "source"), None)


def is_ready() -> bool:
    return writer.get("order/1")[0] == 200


relay, = start_relays(1)
gateway = relay
for index in range(3):
    gateway = Node(f"gateway-{index}", peers=[gateway])
relay_link = Link(relay)
writer = Node("writer", peers=[relay_link])
short_link = Link(writer)
short_link.set_enabled(False)
forwarder = Node("forwarder", peers=[gateway, short_link])
uplink, site_link = Uplink(forwarder, 10_000), Link(writer)
holder = Node("holder", peers=[uplink, site_link])
relay.put("order/1", "open")
wait_for_convergence([relay, gateway, forwarder, holder, writer])
time.sleep(5)  # The relay learns the mark of writer.
for link in (uplink, relay_link):
    link.set_enabled(False)
for index in range(80):
    writer.call("PUT", f"/v1/kv/photo/{index}", os.urandom(50_000))
writer.put("order/1", "done")
wait_until(lambda: holder.get("order/1")[1] == "done", 60, "set-up: holder has the write")
wipe_node(writer)
site_link.set_enabled(False)
for link in (uplink, relay_link):
    link.set_enabled(True)
holder.call("POST", "/v1/network-changed")
require(poll_until(lambda: relay.send("GET", "/v1/kv/photo/0")[0] == 200, 60) is not None, "set-up: the upload has not started")
writer.start()
require(poll_until(lambda: "holder" in writer.get_status()["awaited_devices"], 20) is not None, "set-up: writer does not await holder")
time.sleep(3)
if not os.environ.get("TEST_CONTROL"):
    short_link.set_enabled(True)
    forwarder.call("POST", "/v1/network-changed")
    require(poll_until(lambda: get_source(forwarder) == "writer", 40) is not None, "set-up: the source of forwarder is not writer")
if poll_until(is_ready, 35) is None:
    log_message(describe_node(writer))
    uplink.rate = 1_000_000
require(poll_until(is_ready, 60, 0.05) is not None, f"set-up: writer is not ready: {describe_node(writer)}")
value = writer.get("order/1")[1]
finish_check([] if value == "done" else [f"writer had shown 'done', and returns {value!r}: {describe_node(writer)}"])
