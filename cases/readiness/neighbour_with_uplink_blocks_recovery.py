#!/usr/bin/env python3
"""A wiped tablet that has regained all that it had shown must serve, also if a former neighbour connects to the relay and to it during its download, and then leaves.

The neighbour has a photo from after the wipe. It merges one block of the relay, and loses its uplink during the upload. TEST_CONTROL=1 leaves that uplink out.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))


def is_connected(node: Node, name: str) -> bool:
    return any(peer["connected"] and peer["name"] == name for peer in node.get_status()["peers"])


class Uplink(Link):
    """A Link whose rate limits the bytes towards the target."""

    def _forward(self, source: socket.socket, sink: socket.socket, downstream: bool) -> None:
        super()._forward(source, sink, not downstream)


relay, = start_relays(1)
relay_link, neighbour_link = Link(relay), Uplink(relay, 20_000)
neighbour = Node("neighbour", peers=[neighbour_link])
site_link = Link(neighbour)
tablet = Node("tablet", peers=[relay_link, site_link])
relay.put("order/1", "open")
relay.import_chain({"key": f"other/{index % 15_000}", "value": make_random_text(1000)} for index in range(30_000))
wait_for_convergence([relay, tablet, neighbour])
for link in (relay_link, neighbour_link):
    link.set_enabled(False)
require(poll_until(lambda: is_connected(tablet, "neighbour"), 30) is not None, "set-up: the tablets have not met")
time.sleep(3)
wipe_node(tablet)
site_link.set_enabled(False)
neighbour.call("PUT", "/v1/kv/photo/1", os.urandom(900_000))
relay.put("order/2", "open")
relay_link.rate = 350_000
relay_link.set_enabled(True)
tablet.start()
time.sleep(8)
if not IS_CONTROL:
    neighbour_link.set_enabled(True)
    neighbour.call("POST", "/v1/network-changed")
    require(poll_until(lambda: neighbour.get("order/2")[0] == 200, 20) is not None, "set-up: neighbour lacks the block of the relay")
site_link.rate = 50_000
site_link.set_enabled(True)
require(poll_until(lambda: is_connected(tablet, "neighbour"), 25) is not None, "set-up: neighbour has not connected")
time.sleep(5)
require(tablet.get_status()["state"] != "ready", "set-up: tablet is ready before neighbour leaves")
for link in (site_link, neighbour_link):
    link.set_enabled(False)
require(relay.send("GET", "/v1/kv/photo/1")[0] == 404, "set-up: the upload has finished")
relay_link.rate = None
elapsed_s = poll_until(lambda: tablet.get_status()["heads_digest"] == relay.get_status()["heads_digest"], 100)
require(elapsed_s is not None, "set-up: tablet lacks the heads of the relay")
elapsed_s = poll_until(lambda: tablet.get("order/1")[0] == 200, 65)
log_message(f"ready after {elapsed_s} s;", describe_node(tablet))
finish_check([] if elapsed_s is not None else ["tablet refuses reads 65 s after it has the heads of the only relay; neighbour has left"])
