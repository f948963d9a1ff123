#!/usr/bin/env python3
"""The link from a gateway tablet to a subscriber that has just uploaded stalls for about 3 s as a recovery begins. Meanwhile the gateway loses its route, and
follows that subscriber through a third tablet. After all links have returned, wiped tablets must become ready. TEST_CONTROL=1 keeps that route."""
from collections.abc import Callable
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))


class StallingLink(Link):
    """Delays each read from the dialer by 200 ms, and forwards nothing while is_open is clear."""

    def __init__(self, target: Node) -> None:
        self.is_open = threading.Event()
        self.is_open.set()
        super().__init__(target)

    def _forward(self, source: socket.socket, sink: socket.socket, downstream: bool) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                self.is_open.wait()
                time.sleep(0 if downstream else 0.2)
                sink.sendall(data)
        self._close([source, sink])


def get_source(node: Node) -> str | None:
    return next((peer["name"] for peer in node.get_status()["peers"] if peer.get("relation") == "source"), None)


def wait_for_set_up(predicate: Callable[[], bool], description: str) -> None:
    require(poll_until(predicate, 30, 0.05) is not None, f"set-up: timeout: {description}")


relay, = start_relays(1)
outer = Node("outer", peers=[relay])
relay_link = Link(outer)
gateway = Node("gateway", peers=[relay_link])
site_link = StallingLink(gateway)
subscriber = Node("subscriber", peers=[site_link])
third, wiped = Node("third", peers=[gateway, subscriber]), Node("wiped", peers=[relay])
visitor = Node("visitor", peers=[relay])
nodes = [relay, gateway, subscriber, third, wiped, visitor]
relay.put("order/1", "open")
wait_for_convergence(nodes)
time.sleep(20)  # The relay learns the mark of wiped, and the uploads of the joins expire.
stop_node(visitor)
subscriber.import_chain({"key": f"photo/{index}", "value": make_random_text(2000)} for index in range(500))
wait_for_convergence(nodes[:-1])
time.sleep(3)
relay.put("order/2", "open")  # The traffic keeps every tree edge responsive.
subscriber.put("order/3", "open")
wait_for_convergence(nodes[:-1])
site_link.is_open.clear()
wipe_node(wiped)
wiped.start()
wait_for_set_up(lambda: wiped.get_status()["state"] == "ready" or "waits for the upload" in wiped.get_status()["health"]["message"], "the first answer")
visitor.peers.append(subscriber.port)
visitor.start()
if not IS_CONTROL:
    relay_link.set_enabled(False)
    wait_for_set_up(lambda: [get_source(node) for node in (gateway, third, subscriber)] == ["third", "subscriber", "visitor"], "the reversed route")
log_message("sources:", [get_source(node) for node in (gateway, third, subscriber)])
time.sleep(3)  # Two hops announce an upload, each after up to 1 s.
site_link.is_open.set()
time.sleep(3)
relay_link.set_enabled(True)
gateway.call("POST", "/v1/network-changed")
failures = []
for attempt in ("first", "second"):
    elapsed_s = poll_until(lambda: wiped.get_status()["state"] == "ready", 60)
    log_message(f"{attempt} recovery: {elapsed_s} s;", describe_node(wiped))
    if elapsed_s is None:
        failures.append(f"the {attempt} recovery has not ended after 60 s without faults or writes; the others have converged: {has_converged(nodes[:4])}")
    wipe_node(wiped)
    wiped.start()
finish_check(failures)
