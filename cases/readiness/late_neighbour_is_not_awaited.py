#!/usr/bin/env python3
"""A wiped tablet must wait for a connected tablet that remembers it and holds its writes, also if that one connects 7 s after the relay.

The snapshot from the relay takes 25 s, and the fleet has written more blocks than the tablet had. TEST_CONTROL=1 lets the neighbour connect at once.
"""
from collections.abc import Callable
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))


def wait_for_set_up(predicate: Callable[[], bool], description: str) -> None:
    require(poll_until(predicate, 60, 0.02) is not None, f"set-up: timeout: {description}")


def is_connected(node: Node, name: str) -> bool:
    return any(peer["connected"] and peer["name"] == name for peer in node.get_status()["peers"])


relay, = start_relays(1)
relay_link, neighbour_link = Link(relay), Link(relay)
neighbour = Node("neighbour", peers=[neighbour_link])
site_link = Link(neighbour)
writer = Node("writer", peers=[relay_link, site_link])
relay.put("order/1", "open")
wait_for_convergence([relay, writer, neighbour])
time.sleep(3)
for link in (relay_link, neighbour_link):
    link.set_enabled(False)
for index in range(40):
    writer.call("PUT", f"/v1/kv/photo/{index}", os.urandom(50_000))
writer.put("order/1", "done")
wait_for_set_up(lambda: neighbour.get("order/1")[1] == "done", "the copy on neighbour")
relay.import_chain({"key": f"other/{index % 15_000}", "value": make_random_text(1000)} for index in range(30_000))
time.sleep(3)
wipe_node(writer)
site_link.set_enabled(IS_CONTROL)
relay_link.rate = site_link.rate = 500_000
relay_link.set_enabled(True)
writer.start()
time.sleep(7)
site_link.set_enabled(True)
wait_for_set_up(lambda: is_connected(writer, "neighbour"), "the connection to neighbour")
require(writer.get_status()["state"] != "ready", "set-up: writer is ready before neighbour connects")
reads = []
elapsed_s = poll_until(lambda: reads.append(writer.get("order/1")) or reads[-1][0] == 200, 100, 0.01)
require(elapsed_s is not None and is_connected(writer, "neighbour"), "set-up: writer is not ready, or has lost neighbour")
value = reads[-1][1]
log_message(f"ready with {value!r};", describe_node(writer))
log_message("'done' after a further", poll_until(lambda: writer.get("order/1")[1] == "done", 60, 0.01), "s")
finish_check([] if value == "done" else [f"writer had shown 'done', and returns {value!r} although neighbour has been connected for {elapsed_s:.0f} s with that write"])
