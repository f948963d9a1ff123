#!/usr/bin/env python3
"""A relay must converge with a pruned tablet within 60 s on loopback, also while another relay delivers unrelated writes over a slow link.

The tablet has pruned the writes of a neighbour that no relay has, so the relay needs its state. The other relay has 200 unrelated blocks, 10 MB, and a link of 50 kB/s.
TEST_CONTROL=1 leaves those unrelated writes out.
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


set_up()
near = Node("near", "relay", initialize=True)
relay_link, tablet_link = Uplink(near, 50_000), Link(near)
far = Node("far", "relay", peers=[relay_link])
tablet = Node("tablet", peers=[tablet_link], flags=["--retention-bytes", str(4 << 20)])
neighbour = Node("neighbour", peers=[tablet])
near.put("order/1", "open")
wait_for_convergence([near, far, tablet, neighbour])
tablet_link.set_enabled(False)
write_overwrites(neighbour, 40 << 20)
wait_for_convergence([tablet, neighbour])
wait_for_set_up(lambda: tablet.get_status().get("pruned_blocks", 0) > 100, "the tablet prunes")
neighbour.kill()
tablet.put("order/1", "done")
if not IS_CONTROL:
    for index in range(200):
        far.call("PUT", f"/v1/kv/photo/{index}", os.urandom(50_000))
tablet_link.set_enabled(True)
tablet.send("POST", "/v1/network-changed")
wait_for_set_up(lambda: any(peer["connected"] for peer in tablet.get_status()["peers"] if peer["name"] == "near"), "the tablet connects")
elapsed_s = poll_until(lambda: near.get("order/1")[1] == "done", 90)
log_message(f"elapsed_s={elapsed_s};", describe_node(near))
finish_check([] if elapsed_s is not None and elapsed_s <= 60 else [f"the relay lacks the write of a connected tablet after {elapsed_s or 90:.0f} s"])
