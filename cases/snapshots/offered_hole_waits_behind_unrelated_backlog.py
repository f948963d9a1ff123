#!/usr/bin/env python3
"""A ready relay must get the new write of a connected, pruned tablet within 60 s, also if a slow relay has the pruned blocks behind a backlog of unrelated writes.

TEST_CONTROL=1 leaves the slow relay disconnected.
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
near = Node("near", "relay", initialize=True)
relay_link = Uplink(near, 50_000)
far = Node("far", "relay", peers=[relay_link])
near_link, far_link = Link(near), Link(far)
tablet = Node("tablet", peers=[near_link, far_link], flags=["--retention-bytes", str(4 << 20)])
near.put("order/1", "open")
wait_for_convergence([near, far, tablet])
for link in (relay_link, near_link, far_link):
    link.set_enabled(False)
tablet.call("PUT", "/v1/sync-mode", b'{"mode":"upload_only"}')
for index in range(200):
    far.call("PUT", f"/v1/kv/photo/{index}", os.urandom(50_000))
far_link.set_enabled(True)
tablet.call("PUT", "/v1/kv/note/1?wait=relay", b"leak")
write_overwrites(tablet, 40 << 20)
wait_for_set_up(lambda: tablet.get_status()["unreplicated_blocks"] == 0, "the upload to far")
wait_for_set_up(lambda: tablet.get_status().get("pruned_blocks", 0) > 100, "the tablet prunes")
far_link.set_enabled(False)
tablet.put("order/1", "done")
relay_link.set_enabled(not IS_CONTROL)
near_link.set_enabled(True)
tablet.call("PUT", "/v1/sync-mode", b'{"mode":"full"}')
wait_for_set_up(lambda: sum(peer["connected"] for peer in near.get_status()["peers"]) == (1 if IS_CONTROL else 2), "the connections")
elapsed_s = poll_until(lambda: near.get("order/1")[1] == "done", 90)
log_message(f"elapsed_s={elapsed_s};", describe_node(near), describe_node(tablet))
finish_check([] if elapsed_s is not None and elapsed_s <= 60 else [f"the relay lacks the write of a connected tablet after {elapsed_s or 90:.0f} s"])
