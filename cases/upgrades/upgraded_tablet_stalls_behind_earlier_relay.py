#!/usr/bin/env python3
"""The relay runs the fourth release, and a tablet of "north" this one. During the split, a device that was offline delivers a late edit
of an order to "default", and the forwarder copies it. That order has been overwritten 40 times in "north" since, and the tablet took those as a snapshot.

Expected: the tablet merges the late edit and the relay's next write, since the two releases sync. TEST_CONTROL=1 upgrades the relay too.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from documents import set_sync_mode
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
RELAY_BINARY, ROOT = BINARY if IS_CONTROL else build_release("2bb644c"), "/v1/datasets/north"


def run_relay_command(*arguments) -> None:
    run_cli(*arguments, "--data", relay.data_directory, binary=RELAY_BINARY)


set_up(RELAY_BINARY)
relay = Node("relay-0", "relay", initialize=True, binary=RELAY_BINARY, flags=["--snapshot-min-bytes", "1000"])
late_writer, tablet = Node("van-1", peers=[relay], binary=RELAY_BINARY), Node("van-2", peers=[relay])
wait_for_convergence([relay, late_writer, tablet])
set_sync_mode([late_writer], "off")
late_writer.put("order", "late edit")
run_relay_command("fleet", "dataset", CA_DIRECTORY, "--name", "north", "--relay", f"{relay.name}=127.0.0.1:{relay.port}")
wait_until(lambda: relay.send("PUT", f"{ROOT}/kv/order", b"open")[0] == 200, 30, "set-up: a write to north")
for _ in range(40):
    relay.call("PUT", f"{ROOT}/kv/order", os.urandom(20_000))
run_relay_command("fleet", "grant", CA_DIRECTORY, "--name", tablet.name, "--write", "north")
wait_until(lambda: tablet.send("GET", f"{ROOT}/kv/order")[0] == 200, 30, "set-up: the tablet's catch-up in north")
require(tablet.call("GET", f"{ROOT}/status")["pruned_blocks"] > 0, "set-up: the tablet has taken no snapshot")

set_sync_mode([late_writer], "full")
wait_for_convergence([relay, late_writer])
run_relay_command("forward", "--all", "--to", "north", "--follow=false")
relay.call("PUT", f"{ROOT}/kv/next-order", b"open")
is_merged = poll_until(lambda: tablet.send("GET", f"{ROOT}/kv/next-order")[0] == 200, 60) is not None
status = tablet.call("GET", f"{ROOT}/status")
finish_check([] if is_merged else [f"after 60 s the tablet lacks the next write, and has {status['staged_blocks']} staged blocks and the health {status['health']}"])
