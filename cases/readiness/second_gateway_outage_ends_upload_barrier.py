#!/usr/bin/env python3
"""A tablet uploads the earlier writes of a wiped tablet through a gateway tablet, which is switched off. It continues through a second gateway, and through
a third when that is switched off too. The wiped tablet must not read backwards. TEST_CONTROL=1 leaves the second gateway on."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from uploads import Uplink

relay, = start_relays(1)
gateways = [Node(f"gateway-{index}", peers=[relay]) for index in range(3)]
uplinks, relay_link = [Uplink(gateway, 20_000) for gateway in gateways], Link(relay)
for uplink in uplinks[1:]:
    uplink.set_enabled(False)
holder = Node("holder", peers=uplinks)
site_link = Link(holder)
writer = Node("writer", peers=[relay_link, site_link])
relay.put("order/1", "open")
wait_for_convergence([relay, *gateways, holder, writer])
time.sleep(5)  # The relay learns the mark of writer.
for link in (uplinks[0], relay_link):
    link.set_enabled(False)
for index in range(60):
    writer.call("PUT", f"/v1/kv/photo/{index}", os.urandom(50_000))
writer.put("order/1", "done")
wait_until(lambda: holder.get("order/1")[1] == "done", 60, "set-up: holder has the write")
wipe_node(writer)
site_link.set_enabled(False)
relay_link.set_enabled(True)


def move_upload(index: int) -> None:
    """Connects holder to that gateway, and waits until the relay has a further block."""
    start_time, start_bytes = time.monotonic(), uplinks[index].byte_count
    uplinks[index].set_enabled(True)
    holder.call("POST", "/v1/network-changed")
    require(poll_until(lambda: uplinks[index].byte_count > start_bytes + 20_000, 10) is not None, f"set-up: the upload does not continue at gateway {index}")
    merged_count = relay.get_status()["merged_blocks"]
    require(poll_until(lambda: relay.get_status()["merged_blocks"] > merged_count, 20) is not None, "set-up: the relay receives no block")
    log_message(f"the relay has a block through gateway {index} after {time.monotonic() - start_time:.1f} s")


move_upload(0)
writer.start()
require(poll_until(lambda: "holder" in writer.get_status()["awaited_devices"], 20) is not None, "set-up: writer does not await holder")
gateways[0].kill()
move_upload(1)
time.sleep(20)  # The outage outlasts any wait for a reconnect.
if not os.environ.get("TEST_CONTROL"):
    gateways[1].kill()
    move_upload(2)
if poll_until(lambda: writer.get("order/1")[0] == 200, 30) is None:
    for uplink in uplinks:
        uplink.rate = 1_000_000
require(poll_until(lambda: writer.get("order/1")[0] == 200, 60, 0.05) is not None, "set-up: writer is not ready")
value = writer.get("order/1")[1]
log_message(describe_node(holder))
finish_check([] if value == "done" else [f"writer had shown 'done', and returns {value!r}: {describe_node(writer)}"])
