#!/usr/bin/env python3
"""A tablet behind an HTTP CONNECT proxy must sync over a link whose round trip is 11 s, as a full queue on a slow uplink causes.

The proxy connects to the relay before it answers the tablet, so the ClientHello reaches the relay one round trip after the accept.
Observed: the relay closes each socket after 10 s, and the tablet never connects.
TEST_CONTROL=1 uses a round trip of 9 s. Needs root, for a network namespace.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from packet_link import *
enter_namespace()
from proxies import *

ROUND_TRIP_S = 9 if os.environ.get("TEST_CONTROL") else 11
TIMEOUT_S = int(os.environ.get("TIMEOUT_S", 160))


class RemoteProxy(ConnectProxy):
    """Listens at the far end of the packet link."""

    def _accept(self) -> None:
        self.listener = socket.create_server((LOCAL_HOST, self.port))
        super()._accept()


set_up()
link = PacketLink()
relay = start_node("relay", "relay", initialize=True, flags=["--log-level", "debug"])
proxy = RemoteProxy(relay, "field:secret")
link.server_ports.add(proxy.port)
ENVIRONMENT["HTTPS_PROXY"] = f"http://field:secret@{REMOTE_HOST}:{proxy.port}"
tablet = start_node("tablet", flags=["--peer", "depot.invalid:7420"])
require(poll_until(lambda: has_converged([relay, tablet]), 20) is not None, "set-up: first sync through the proxy")
stop_node(tablet)
link.set_profile(Profile(1, 1, ROUND_TRIP_S))
proxy.request_count = 0
tablet.start()
tablet.put("order/1", "done")
elapsed_s = poll_until(lambda: relay.get("order/1")[0] == 200, TIMEOUT_S)
timeout_count = sum("TLS handshake" in line and "timeout" in line for line in read_log(relay).splitlines())
log_message(f"elapsed: {elapsed_s} s; {proxy.request_count} tunnels; {timeout_count} handshake timeouts on the relay; {list_peer_errors(tablet)}")
finish_check([f"the write has not reached the relay after {TIMEOUT_S} s; it closed {timeout_count} of {proxy.request_count} tunnels before the ClientHello"] if elapsed_s is None else [])
