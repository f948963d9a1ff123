#!/usr/bin/env python3
"""A wiped tablet that has regained all that it had shown must serve, also if a former neighbour connects during its download and then leaves.

The neighbour has no uplink, and one write that it made after the wipe. TEST_CONTROL=1 leaves its visit out.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))


def is_connected(node: Node, name: str) -> bool:
    return any(peer["connected"] and peer["name"] == name for peer in node.get_status()["peers"])


relay, = start_relays(1)
relay_link, neighbour_link = Link(relay), Link(relay)
neighbour = Node("neighbour", peers=[neighbour_link])
site_link = Link(neighbour)
tablet = Node("tablet", peers=[relay_link, site_link])
relay.put("order/1", "open")
wait_for_convergence([relay, tablet, neighbour])
for link in (relay_link, neighbour_link):
    link.set_enabled(False)
require(poll_until(lambda: is_connected(tablet, "neighbour"), 30) is not None, "set-up: the tablets have not met")
relay.import_chain({"key": f"other/{index % 15_000}", "value": make_random_text(1000)} for index in range(30_000))
time.sleep(3)
wipe_node(tablet)
site_link.set_enabled(False)
neighbour.put("order/2", "written after the wipe")
relay_link.rate = 350_000
relay_link.set_enabled(True)
tablet.start()
time.sleep(8)
if not IS_CONTROL:
    site_link.set_enabled(True)
    require(poll_until(lambda: is_connected(tablet, "neighbour"), 25) is not None, "set-up: neighbour has not connected")
    time.sleep(5)
    require(tablet.get_status()["state"] != "ready", "set-up: tablet is ready before neighbour leaves")
    site_link.set_enabled(False)
elapsed_s = poll_until(lambda: tablet.get_status()["heads_digest"] == relay.get_status()["heads_digest"], 100)
require(elapsed_s is not None, "set-up: tablet lacks the heads of the relay")
elapsed_s = poll_until(lambda: tablet.get("order/1")[0] == 200, 90)
log_message(f"ready after {elapsed_s} s;", describe_node(tablet))
finish_check([] if elapsed_s is not None else ["tablet refuses reads 90 s after it has the heads of the only relay; neighbour has left"])
