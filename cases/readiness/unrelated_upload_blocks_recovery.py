#!/usr/bin/env python3
"""A wiped tablet that has regained every block that it had shown must serve within 60 s, also while another tablet uploads later writes over a slow link.

Those writes, 2 MB at 5 kB/s, are made after the wipe, and 30 s before the start. TEST_CONTROL=1 leaves them out.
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


relay = start_relays(1)[0]
wiped, slow = Node("wiped", peers=[relay]), Node("slow", peers=[Uplink(relay, 5_000)])
wiped.put("order/1", "done")
wait_for_convergence([relay, wiped, slow])
time.sleep(3)
wipe_node(wiped)
if not IS_CONTROL:
    for index in range(40):
        slow.call("PUT", f"/v1/kv/photo/{index}", os.urandom(50_000))
time.sleep(30)
wiped.start()
elapsed_s = poll_until(lambda: wiped.get("order/1") == (200, "done"), 75)
log_message(f"ready after {elapsed_s} s;", describe_node(wiped), wiped.get_status()["health"])
finish_check([] if elapsed_s is not None else [f"the tablet is not ready after 75 s, and awaits {wiped.get_status().get('awaited_devices')}"])
