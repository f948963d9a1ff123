#!/usr/bin/env python3
"""A replaced relay must not read backwards while a connected tablet uploads writes that the relay had confirmed, also if that tablet connects 7 s after the other relay.

The catch-up from the other relay takes 15 s, and has more blocks than those writes. TEST_CONTROL=1 lets the tablet connect at once.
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


set_up()
other = Node("other", "relay", initialize=True)
relay_link = Link(other)
depot = Node("depot", "relay", peers=[relay_link])
uplink = Uplink(depot)
tablet = Node("tablet", peers=[uplink])
other.put("order/1", "open")
wait_for_convergence([other, depot, tablet])
time.sleep(5)
relay_link.set_enabled(False)
for index in range(60):
    tablet.call("PUT", f"/v1/kv/photo/{index}", os.urandom(50_000))
tablet.call("PUT", "/v1/kv/order/1?wait=relay", b"done")
require(depot.get("order/1")[1] == "done", "set-up: depot lacks the write")
other.import_chain({"key": f"other/{index}", "value": make_random_text(5000)} for index in range(2000))
time.sleep(3)
wipe_node(depot)
uplink.set_enabled(IS_CONTROL)
uplink.rate, relay_link.rate = 100_000, 550_000
relay_link.set_enabled(True)
depot.start()
time.sleep(7)
uplink.set_enabled(True)
wait_for_set_up(lambda: any(peer["connected"] and peer["name"] == "tablet" for peer in depot.get_status()["peers"]), "the connection of tablet")
require(depot.get_status()["state"] != "ready", "set-up: depot is ready before tablet connects")
elapsed_s = poll_until(lambda: depot.get("order/1")[0] == 200, 100, 0.05)
value = depot.get("order/1")[1]
log_message(f"ready after {elapsed_s} s with order/1 = {value!r};", describe_node(depot))
require(value is not None, "set-up: depot is not ready")
finish_check([] if value == "done" else [f"depot had shown 'done', and returns {value!r} although tablet has been uploading that write to it for {elapsed_s:.0f} s"])
