#!/usr/bin/env python3
"""A tablet is upgraded before its two relays, which run the fourth release. It is in the mode `metered`, and so keeps one connection.

Expected: `until-current` succeeds after a write, since both relays are up and have it.
TEST_CONTROL=1 leaves the tablet in the mode `full`.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

relays = start_relays(2, binary=build_release("2bb644c"), discovery=True)
tablet = Node("tablet", peers=relays[:1], discovery=True)
wait_for_convergence([*relays, tablet])


def count_connections():
    return sum(peer["connected"] for peer in tablet.get_status()["peers"])


wait_until(lambda: count_connections() == 2, 60, "set-up: the tablet connects to both relays")
if os.environ.get("TEST_CONTROL") != "1":
    tablet.call("PUT", "/v1/sync-mode", b'{"mode": "metered"}')
    tablet.call("PUT", "/v1/kv/orders/1?wait=relay", b"open")
    wait_until(lambda: count_connections() == 1, 60, "set-up: the tablet drops its standby")
tablet.put("orders/1", "completed")
status, content, _ = tablet.send("GET", "/v1/until-current?timeout=60s")
finish_check([] if status == 200 else [f"until-current answers {status}, expected 200: {content.decode().strip()}"])
