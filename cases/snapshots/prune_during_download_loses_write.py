#!/usr/bin/env python3
"""Two concurrent writes of one key must both survive on every node, also if a tablet prunes its log during a snapshot download.

Two relays are partitioned, and each writes the key and gains a backlog. A tablet returns, and takes a snapshot from each in turn.
During the first download it writes more than its retention. TEST_CONTROL=1 gives it the default retention, so that it does not prune.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"


def list_values(node, key):
    return sorted(version["value"] for version in node.call("GET", "/v1/versions/" + key)["versions"])


set_up()
relay_a = Node("relay-a", "relay", initialize=True)
relay_link = Link(relay_a)
relay_b = Node("relay-b", "relay", peers=[relay_link])
link_a, link_b = Link(relay_a, 10_000_000), Link(relay_b, 10_000_000)
tablet = Node("tablet", peers=[link_a, link_b], flags=[] if IS_CONTROL else ["--retention-bytes", str(16 << 20)])
nodes = [relay_a, relay_b, tablet]
relay_a.put("order", "initial")
wait_for_convergence(nodes)

for link in (relay_link, link_a, link_b):
    link.set_enabled(False)
relay_a.put("order", "from-a")
write_overwrites(relay_a, 40 << 20, key_count=128, prefix="a/")

link_a.rate = 60_000
link_a.set_enabled(True)
require(poll_until(lambda: tablet.get_status().get("snapshot_bytes", 0) > 100_000, 60) is not None, "set-up: no snapshot download started")
link_b.set_enabled(True)
for index in range(2400):
    position = tablet.call("PUT", f"/v1/kv/local/{index % 16}", os.urandom(32 << 10))["position"]
require(relay_b.send("GET", f"/v1/kv/order?after={position}&timeout=60")[0] == 200, "set-up: the tablet's writes did not reach relay-b")
poll_until(lambda: tablet.get_status().get("pruned_blocks", 0) > 0, 10)
log_message(describe_node(tablet))
require(not tablet.get_status()["counters"].get("snapshots_installed"), "set-up: the download ended before the tablet's writes")
link_b.set_enabled(False)
link_a.rate = 10_000_000
require(poll_until(lambda: tablet.get("order")[1] == "from-a", 60) is not None, "set-up: the tablet did not catch up with relay-a")
log_message("after the first snapshot the tablet has", list_values(tablet, "order"))

link_a.set_enabled(False)
relay_b.put("order", "from-b")
write_overwrites(relay_b, 40 << 20, key_count=16, prefix="b/")
link_b.set_enabled(True)
require(poll_until(lambda: "from-b" in list_values(tablet, "order"), 60) is not None, "set-up: the tablet did not catch up with relay-b")
log_message("after the second snapshot the tablet has", list_values(tablet, "order"))
failures = []
link_a.set_enabled(True)
poll_until(lambda: has_converged(nodes), 30)
relay_link.set_enabled(True)
if poll_until(lambda: has_converged(nodes), 60) is None:
    failures.append("no convergence within 60 s")
time.sleep(5)
for node in nodes:
    log_message(describe_node(node))
    if (values := list_values(node, "order")) != ["from-a", "from-b"]:
        failures.append(f"{node.name} has the versions {values}, expected ['from-a', 'from-b']")
finish_check(failures)
