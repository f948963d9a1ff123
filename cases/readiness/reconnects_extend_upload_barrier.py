#!/usr/bin/env python3
"""A wiped tablet must become ready once the uploads from before its start have arrived, also if the uploading tablet keeps writing and reconnects every 5 s.

That tablet writes at about the rate of its uplink, so its backlog stays. TEST_CONTROL=1 cuts no connection.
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
uplink = Uplink(relay, 50_000)
other, wiped = Node("other", peers=[uplink]), Node("wiped", peers=[relay])
wait_for_convergence([relay, other, wiped])
time.sleep(3)
wipe_node(wiped)
uplink.set_enabled(False)
for index in range(100):
    other.call("PUT", f"/v1/kv/earlier/{index}", os.urandom(5000))
uplink.set_enabled(True)
wait_for_set_up(lambda: relay.send("GET", "/v1/kv/earlier/0")[0] == 200, "the start of the upload")
wiped.start()
start_time = time.monotonic()
for index in range(900):
    if is_ready := wiped.get_status()["state"] == "ready":
        break
    other.call("PUT", f"/v1/kv/later/{index}", os.urandom(4700))
    if index % 50 == 49 and not IS_CONTROL:
        uplink.set_enabled(False)
        uplink.set_enabled(True)
    time.sleep(max(0, start_time + index / 10 - time.monotonic()))
log_message(f"after {time.monotonic() - start_time:.0f} s:", describe_node(wiped), describe_node(other))
require(is_ready or relay.send("GET", "/v1/kv/later/400")[0] == 200, "set-up: the upload is too slow")
finish_check([] if is_ready else ["wiped is not ready after 90 s, although the relay has all that other had written until 40 s after its start"])
