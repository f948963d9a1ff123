#!/usr/bin/env python3
"""A new fleet must start after the action that its health names: stop one node, here a tablet, and run dagkv init on its directory.

Both relays are empty, connected and seeds of each other. The tablet's seed is the relay that the other one has dialled. TEST_CONTROL=1 seeds it with the dialling relay.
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
dialled, dialling = Node("dialled", "relay", autostart=False), Node("dialling", "relay", autostart=False)
link = Link(dialling)
link.set_enabled(False)
dialled.peers, dialling.peers = [link.port], [dialled.port]
dialled.start()
dialling.start()
tablet = Node("tablet", peers=[dialling if IS_CONTROL else dialled])
wait_for_set_up(lambda: any(peer["connected"] for peer in dialling.get_status()["peers"] if peer["name"] == "dialled"), "the relays connect")
link.set_enabled(True)
wait_for_set_up(lambda: "stop one node" in tablet.get_status()["health"].get("action", ""), "the advice")
stop_node(tablet)
run_cli("init", "--data", tablet.data_directory, "--credentials", tablet.credentials)
tablet.start()
elapsed_s = poll_until(lambda: has_converged([dialled, dialling, tablet]), 70)
log_message(describe_node(dialled))
finish_check([] if elapsed_s is not None else ["the relays have no dataset 70 s after dagkv init"])
