#!/usr/bin/env python3
"""A relay that was cut off takes the state of a pruned tablet, and later fills that hole from the other relay, so it stores all history.
?after= with the CID of a filled block must then answer 200 there. TEST_CONTROL=1 lets the relay fetch the blocks before the tablet returns."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))
first, = start_relays(1)
relay_link, first_link = Link(first), Link(first)
second = Node("second", "relay", peers=[relay_link])
second_link = Link(second)
second_link.set_enabled(False)
tablet = Node("tablet", peers=[first_link, second_link])
wait_for_convergence([first, second, tablet])
relay_link.set_enabled(IS_CONTROL), first_link.set_enabled(False)
block = first.put("order", "assigned")["block"]
first.put("order", "done")
write_overwrites(first, 24 << 20)
first_link.set_enabled(True)
wait_for_convergence([first, tablet, *[second] * IS_CONTROL])
require(tablet.get_counter("snapshots_installed") == 1, "set-up: the tablet took no snapshot")
first_link.set_enabled(False), second_link.set_enabled(True)
wait_for_convergence([second, tablet])
require(second.get_counter("snapshots_installed") == (not IS_CONTROL), "set-up: unexpected count of snapshots on the second relay")
relay_link.set_enabled(True)
wait_until(lambda: not second.get_status()["history_incomplete"], 90, "set-up: the second relay fills its hole")
require(block.encode() in second.send("GET", "/v1/changes?prefix=order")[1], "set-up: the feed of the second relay lacks the block")
statuses = {f"{method} on {node.name}": node.send(method, f"/v1/kv/order?after={block}", body)[0] for node in (tablet, second) for method, body in (("GET", None), ("PUT", b"closed"))}
finish_check([f"?after= with the CID of a block that both relays store: {name} returned {status}, expected 200" for name, status in statuses.items() if status != 200])
