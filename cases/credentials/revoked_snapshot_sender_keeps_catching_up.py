#!/usr/bin/env python3
"""A tablet that has all that its peers have must become current, also if the sender of its unfinished snapshot is revoked.

A depot relay with its uplink down is lost during a tablet's snapshot download, and is revoked. The tablet moves to the other relay.
TEST_CONTROL=1 keeps the uplink up, so that the other relay can finish the download."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

flags = ["--snapshot-min-bytes", "100000"]
central_relay, = start_relays(1, flags=flags)
uplink = Link(central_relay)
depot_relay = Node("depot", "relay", peers=[uplink], flags=flags)
depot_link, central_link = Link(depot_relay, rate_bytes_per_s=200_000), Link(central_relay)
central_link.set_enabled(False)
tablet = Node("tablet", peers=[depot_link, central_link])
wait_for_convergence([central_relay, depot_relay, tablet])

depot_link.set_enabled(False)
uplink.set_enabled(os.environ.get("TEST_CONTROL") == "1")
for _ in range(4):
    lines = "".join(json.dumps({"key": f"order/{index:06d}", "value": make_random_text(300)}) + "\n" for index in range(10000))
    depot_relay.call("POST", "/v1/import?batch_size=10", lines.encode())
depot_link.set_enabled(True)
wait_until(lambda: tablet.get_status().get("snapshot_bytes", 0) > 300_000, 60, "set-up: snapshot download")
depot_relay.kill()
run_cli("fleet", "revoke", CA_DIRECTORY, "--name", depot_relay.name, "--api", f"127.0.0.1:{central_relay.api_port}")
central_link.set_enabled(True)
central_relay.put("order/new", "open")
wait_for_convergence([central_relay, tablet])
is_current = poll_until(lambda: tablet.get_status()["health"]["code"] == "current", 120) is not None
finish_check([] if is_current else [f"120 s after its convergence, {describe_node(tablet)}"])
