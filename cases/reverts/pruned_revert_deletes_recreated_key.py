#!/usr/bin/env python3
"""A faulty tablet deletes an order, the tombstone is purged, the relay prunes those blocks, and the tablet writes the order again. A revert of
all those writes on that relay must restore the order or report `pruned`. It must not delete it, after which a relay with all history cannot restore it.

TEST_CONTROL=1 keeps the tombstone.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
KEY = "orders/1"


def revert_orders(node: Node) -> list[str]:
    return [json.loads(line)["outcome"] for line in node.send("POST", "/v1/revert?author=faulty&since=1h&prefix=orders/")[1].splitlines()]


flags = [] if IS_CONTROL else ["--tombstone-retention", "2s"]
archive, = start_relays(1, flags=flags)
depot = Node("depot", "relay", peers=[archive], flags=[*flags, "--retention-bytes", str(8 << 20)])
faulty = Node("faulty", peers=[archive])
nodes = [archive, depot, faulty]
archive.put(KEY, "original")
wait_for_convergence(nodes)
faulty.delete(KEY)
wait_for_convergence(nodes)
if not IS_CONTROL:
    wait_until(lambda: "ETag" not in archive.send("GET", f"/v1/kv/{KEY}")[2], 90, "set-up: the purge")
write_overwrites(archive, 40 << 20)
wait_until(lambda: depot.get_status().get("pruned_blocks", 0) > 20, 60, "set-up: the prune")
wait_for_convergence(nodes)
faulty.put(KEY, "garbage")
wait_for_convergence(nodes)

depot_outcomes = revert_orders(depot)
wait_for_convergence(nodes)
archive_outcomes, value = revert_orders(archive), archive.get(KEY)[1]
finish_check([] if value == "original" else [f"the pruned relay reported {depot_outcomes}, the complete relay then {archive_outcomes}, and the order is {value!r}"])
