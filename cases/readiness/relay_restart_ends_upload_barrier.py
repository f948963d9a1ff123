#!/usr/bin/env python3
"""A wiped tablet that waits for an upload of its earlier writes must go on waiting when the relay restarts, and the upload resumes.

TEST_CONTROL=1 does not restart the relay.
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
    require(poll_until(predicate, 60) is not None, f"set-up: timeout: {description}")


SECOND_BINARY, RATE_BYTES_PER_S, PHOTO_COUNT = BINARY, 100_000, 100
set_up()
first = Node("first", "relay", initialize=True)
second = Node("second", "relay", peers=[first], binary=SECOND_BINARY)
first_uplink, second_uplink = Uplink(first, RATE_BYTES_PER_S), Uplink(second, RATE_BYTES_PER_S)
second_uplink.set_enabled(False)
first_link, second_link = Link(first), Link(second)
neighbour = Node("neighbour", peers=[first_uplink, second_uplink])
site_link = Link(neighbour)
writer = Node("writer", peers=[first_link, second_link, site_link])
first.put("order/1", "open")
wait_for_convergence([first, second, writer, neighbour])
time.sleep(5)
for link in (first_uplink, first_link, second_link):
    link.set_enabled(False)
for index in range(PHOTO_COUNT):
    writer.call("PUT", f"/v1/kv/photo/{index}", os.urandom(50_000))
writer.put("order/1", "done")
wait_for_set_up(lambda: neighbour.get("order/1")[1] == "done", "the copy on neighbour")
time.sleep(3)
wipe_node(writer)
site_link.set_enabled(False)
for link in (first_uplink, first_link, second_link):
    link.set_enabled(True)
wait_for_set_up(lambda: first.send("GET", "/v1/kv/photo/0")[0] == 200, "the start of the upload")
writer.start()
time.sleep(4)
require(writer.get_status()["state"] != "ready", "set-up: writer does not wait for the upload")
if not IS_CONTROL:
    stop_node(first)
    first.start()
elapsed_s = poll_until(lambda: writer.get("order/1")[0] == 200, 100, 0.05)
value = writer.get("order/1")[1]
relays = [peer["name"] for peer in neighbour.get_status()["peers"] if peer["connected"]]
log_message(f"ready after {elapsed_s} s with order/1 = {value!r};", describe_node(writer))
require(value is not None, "set-up: writer is not ready")
finish_check([] if value == "done" else [f"writer had shown 'done', and returns {value!r} while neighbour uploads that write to {relays}"])
