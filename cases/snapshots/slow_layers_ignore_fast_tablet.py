#!/usr/bin/env python3
"""A returning tablet starts to download 1.9 MB of layers from its relay at 15 kB/s. It then connects to a current tablet at its site, over a fast link.

Expected: it converges within 60 s, since a transfer below 4 Mbit/s tries the other peers (architecture.md, "Choosing a sender").
TEST_CONTROL=1 turns the returning tablet's layers off.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL, WRITES_PER_CUT, RELAY_BYTES_PER_S = os.environ.get("TEST_CONTROL") == "1", 4200, 15_000


def write_cut(number: int) -> None:
    relay.import_chain({"key": f"order/{number // 2}/{index % 1500}", "value": os.urandom(400).hex()} for index in range(WRITES_PER_CUT))
    wait_for_layers(relay)


relay, = start_relays(1)
neighbour = Node("neighbour", peers=[relay])
write_cut(0)
relay_link, site_link = Link(relay), Link(neighbour)
tablet = Node("tablet", peers=[relay_link, site_link], flags=["--snapshot-min-bytes", "-1"] if IS_CONTROL else [])
wait_for_convergence([relay, neighbour, tablet])
stop_node(tablet)
for number in range(1, 6):
    write_cut(number)
wait_for_convergence([relay, neighbour])

relay_link.rate, relay_link.byte_count, offer_count = RELAY_BYTES_PER_S, 0, read_log(tablet).count("downloading layers")
site_link.set_enabled(False)
tablet.start()
require(poll_until(lambda: relay_link.byte_count > 3 * RELAY_BYTES_PER_S, 30) is not None, "set-up: the catch-up has not started")
require(IS_CONTROL or read_log(tablet).count("downloading layers") > offer_count, "set-up: the relay has offered no layers")
site_link.set_enabled(True)
site_link.byte_count = 0
tablet.call("POST", "/v1/network-changed")
require(poll_until(lambda: any(peer["connected"] for peer in tablet.get_status()["peers"] if peer["name"] == neighbour.name) or has_converged([relay, tablet]), 30) is not None,
        "set-up: the tablet has not connected to its neighbour")
elapsed_s = poll_until(lambda: has_converged([relay, tablet]), 60)
log_message(f"convergence time: {elapsed_s} s;", describe_node(tablet))
finish_check([] if elapsed_s is not None else [f"the tablet has not converged in 60 s, and has received {site_link.byte_count} bytes from its neighbour"])
