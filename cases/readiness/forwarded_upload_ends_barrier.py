#!/usr/bin/env python3
"""A wiped tablet must not read backwards while a tablet uploads its earlier writes to the relay through another tablet.

The holder's link to that gateway carries 100 kB/s. TEST_CONTROL=1 connects the holder to the relay at the same rate.
"""
from collections.abc import Callable
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))


class Uplink(Link):
    """A Link whose rate limits the bytes towards the target."""

    def _forward(self, source: socket.socket, sink: socket.socket, downstream: bool) -> None:
        super()._forward(source, sink, not downstream)


def wait_for_set_up(predicate: Callable[[], bool], description: str) -> None:
    require(poll_until(predicate, 60, 0.02) is not None, f"set-up: timeout: {description}")


relay, = start_relays(1)
gateway = Node("gateway", peers=[relay])
uplink, relay_link = Uplink(relay if IS_CONTROL else gateway, 100_000), Link(relay)
holder = Node("holder", peers=[uplink])
site_link = Link(holder)
writer = Node("writer", peers=[relay_link, site_link])
relay.put("order/1", "open")
wait_for_convergence([relay, gateway, holder, writer])
time.sleep(5)
for link in (uplink, relay_link):
    link.set_enabled(False)
for index in range(60):
    writer.call("PUT", f"/v1/kv/photo/{index}", os.urandom(50_000))
writer.put("order/1", "done")
wait_for_set_up(lambda: holder.get("order/1")[1] == "done", "the copy on holder")
relay.import_chain(generate_orders(200, 1))
time.sleep(3)
wipe_node(writer)
site_link.set_enabled(False)
for link in (uplink, relay_link):
    link.set_enabled(True)
wait_for_set_up(lambda: relay.send("GET", "/v1/kv/photo/0")[0] == 200, "the start of the upload")
writer.start()
elapsed_s = poll_until(lambda: writer.get("order/1")[0] == 200, 100, 0.05)
value = writer.get("order/1")[1]
log_message(f"ready after {elapsed_s} s with order/1 = {value!r};", describe_node(writer))
require(value is not None, "set-up: writer is not ready")
finish_check([] if value == "done" else [f"writer had shown 'done', and returns {value!r} while holder uploads that write through gateway"])
