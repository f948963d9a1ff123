#!/usr/bin/env python3
"""A relay has purged a tombstone, and a new tablet takes its snapshot. One of them runs release 4a49122, whose targets have no time limit of the purges.
The tablet must converge by that snapshot, without a fork.

TEST_CONTROL=1 runs the present release on both.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "lib"))
from faults import *

set_up()
earlier_binary = BINARY if os.environ.get("TEST_CONTROL") == "1" else build_release("4a49122")
faults = []
for index, (relay_binary, tablet_binary) in enumerate([(BINARY, earlier_binary), (earlier_binary, BINARY)]):
    relay = Node(f"relay{index}", "relay", initialize=True, binary=relay_binary, flags=["--tombstone-retention", "2s", "--snapshot-min-bytes", "1000"])
    relay.put("closed", "open")
    relay.delete("closed")
    wait_until(lambda: "ETag" not in relay.send("GET", "/v1/kv/closed")[2], 90, "set-up: the purge")
    for _ in range(100):
        relay.put("order", os.urandom(1000).hex())
    tablet = Node(f"tablet{index}", peers=[relay], binary=tablet_binary)
    wait_for_convergence([relay, tablet])
    require_equal_state([relay, tablet])
    require(tablet.get_counter("snapshots_installed") > 0, "set-up: the tablet took no snapshot")
    if tablet.get_status().get("forked_writers"):
        faults.append(f"tablet{index} has marked a fork")
finish_check(faults)
