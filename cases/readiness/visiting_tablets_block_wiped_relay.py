#!/usr/bin/env python3
"""A wiped relay that has the heads of the other relay must serve within 60 s, also while its tablets return one by one on flaky links.

Every 10 s another tablet connects, and loses its link during the upload of a photo that it took after the wipe. TEST_CONTROL=1 leaves the photos out.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))


class Uplink(Link):
    """A Link whose rate limits the bytes towards the target."""

    def _forward(self, source: socket.socket, sink: socket.socket, downstream: bool) -> None:
        super()._forward(source, sink, not downstream)


def set_sync_mode(node: Node, mode: str) -> None:
    node.call("PUT", "/v1/sync-mode", json.dumps({"mode": mode}).encode())


def connect_tablets() -> None:
    for tablet in tablets:
        time.sleep(7)
        set_sync_mode(tablet, "full")
        time.sleep(3)
        set_sync_mode(tablet, "off")


root, = start_relays(1)
relay_link = Link(root)
relay = Node("wiped", "relay", peers=[relay_link])
tablets = [Node(f"tablet-{index}", peers=[Uplink(relay, 50_000)]) for index in range(12)]
write_overwrites(root, 3_000_000)
wait_for_convergence([root, relay] + tablets)
time.sleep(3)
for tablet in tablets:
    set_sync_mode(tablet, "off")
time.sleep(3)  # The other relay confirms the ends of the sessions, which makes the tablets no holders.
wipe_node(relay)
for tablet in [] if IS_CONTROL else tablets:
    tablet.call("PUT", f"/v1/kv/photo/{tablet.name}", os.urandom(400_000))
relay_link.rate = 200_000
relay.start()
threading.Thread(target=connect_tablets, daemon=True).start()
require(poll_until(lambda: relay.get_status()["heads_digest"] == root.get_status()["heads_digest"], 60) is not None, "set-up: no catch-up")
elapsed_s = poll_until(lambda: relay.get_status()["state"] == "ready", 60)
log_message(f"ready after {elapsed_s} s;", describe_node(relay))
log_message("ready after a further", poll_until(lambda: relay.get_status()["state"] == "ready", 100), "s")
finish_check([] if elapsed_s is not None else ["the relay refuses data calls 60 s after it has regained all that it had shown"])
