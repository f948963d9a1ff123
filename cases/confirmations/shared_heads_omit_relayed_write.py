#!/usr/bin/env python3
"""A wiped tablet must wait for a connected neighbour that remembers it and holds its write, also if that neighbour has an unrelated offline write.

The neighbour receives the write from the relay, after the relay has answered the wiped tablet. TEST_CONTROL=1 leaves the offline write out.
"""
from collections.abc import Callable
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))


def wait_for_set_up(predicate: Callable[[], bool], description: str) -> None:
    require(poll_until(predicate, 60, 0.05) is not None, f"set-up: timeout: {description}")


def is_connected(node: Node, name: str) -> bool:
    return any(peer["connected"] and peer["name"] == name for peer in node.get_status()["peers"])


relay, = start_relays(1)
writer_uplink, neighbour_uplink, holder_uplink = Link(relay), Link(relay), Link(relay)
neighbour, holder = Node("neighbour", peers=[neighbour_uplink]), Node("holder", peers=[holder_uplink])
neighbour_link, holder_link = Link(neighbour), Link(holder)
writer = Node("writer", peers=[writer_uplink, neighbour_link, holder_link])
relay.put("order/1", "open")
wait_for_convergence([relay, writer, neighbour, holder])
time.sleep(3)
for link in (writer_uplink, neighbour_uplink, holder_uplink):
    link.set_enabled(False)
wait_for_set_up(lambda: is_connected(writer, "neighbour") and is_connected(writer, "holder"), "the connections between the tablets")
time.sleep(2)
neighbour_link.set_enabled(False)
for index in range(40):
    writer.call("PUT", f"/v1/kv/photo/{index}", os.urandom(50_000))
writer.put("order/1", "done")
wait_for_set_up(lambda: holder.get("order/1")[1] == writer.get("order/1")[1] == "done", "the copy on holder")
relay.import_chain({"key": f"other/{index % 15_000}", "value": make_random_text(1000)} for index in range(30_000))
wipe_node(writer)
holder_link.set_enabled(False)
if not IS_CONTROL:
    neighbour.put("order/2", "an unrelated offline write")
writer_uplink.rate, neighbour_link.rate = 100_000, 500_000
writer_uplink.set_enabled(True)
writer.start()
time.sleep(7)
holder_uplink.set_enabled(True)
neighbour_uplink.set_enabled(True)
wait_for_set_up(lambda: neighbour.get("order/1")[1] == "done", "the copy on neighbour")
neighbour_link.set_enabled(True)
wait_for_set_up(lambda: is_connected(writer, "neighbour"), "the connection to neighbour")
time.sleep(2)
require(writer.get_status()["state"] != "ready", "set-up: writer is ready before neighbour connects")
writer_uplink.rate = 500_000
reads = []
elapsed_s = poll_until(lambda: reads.append(writer.get("order/1")) or reads[-1][0] == 200, 100, 0.01)
require(elapsed_s is not None and is_connected(writer, "neighbour"), "set-up: writer is not ready, or has lost neighbour")
value = reads[-1][1]
log_message(f"ready with {value!r};", describe_node(writer))
log_message("'done' after a further", poll_until(lambda: writer.get("order/1")[1] == "done", 60, 0.01), "s")
finish_check([] if value == "done" else [f"writer had shown 'done', and returns {value!r} although neighbour has been connected for {elapsed_s:.0f} s with that write"])
