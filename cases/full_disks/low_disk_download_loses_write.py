#!/usr/bin/env python3
"""Two concurrent writes of one key must both survive on every node, also if a snapshot download makes a tablet prune for free space.

All settings are the defaults. Two relays are partitioned, and each writes the key and gains a backlog. A tablet with a disk of 200 MiB takes
a snapshot from each in turn, and makes one small write during the first download. TEST_CONTROL=1 leaves that write out.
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
tablet = Node("tablet", peers=[link_a, link_b], data_directory=mount_tmpfs("disk", 200) + "/data")
nodes = [relay_a, relay_b, tablet]
relay_a.put("order", "initial")
write_overwrites(relay_a, 10 << 20)
wait_for_convergence(nodes)

for link in (relay_link, link_a, link_b):
    link.set_enabled(False)
relay_a.put("order", "from-a")
write_overwrites(relay_a, 100 << 20, key_count=700, prefix="a/")
link_a.rate = 200_000
link_a.set_enabled(True)
require(poll_until(lambda: tablet.get_status().get("snapshot_bytes", 0) > 100_000, 60) is not None, "set-up: no snapshot download started")
link_b.set_enabled(True)
if not IS_CONTROL:
    tablet.put("note", "from-tablet")
    require(poll_until(lambda: relay_b.get("note")[0] == 200, 60) is not None, "set-up: the tablet's write did not reach relay-b")
link_b.set_enabled(False)
link_a.rate = 2_000_000
require(poll_until(lambda: tablet.get("order")[1] == "from-a", 90) is not None, "set-up: the tablet did not catch up with relay-a")
log_message("after the first snapshot the tablet has", list_values(tablet, "order"), describe_node(tablet))

link_a.set_enabled(False)
relay_b.put("order", "from-b")
write_overwrites(relay_b, 40 << 20, prefix="b/")
link_b.set_enabled(True)
require(poll_until(lambda: "from-b" in list_values(tablet, "order"), 60) is not None, "set-up: the tablet did not catch up with relay-b")
log_message("after the second snapshot the tablet has", list_values(tablet, "order"))
link_a.set_enabled(True)
poll_until(lambda: has_converged(nodes), 30)
relay_link.set_enabled(True)
failures = [] if poll_until(lambda: has_converged(nodes), 60) is not None else ["no convergence within 60 s"]
time.sleep(5)
for node in nodes:
    log_message(describe_node(node))
    if (values := list_values(node, "order")) != ["from-a", "from-b"]:
        failures.append(f"{node.name} has the versions {values}, expected ['from-a', 'from-b']")
finish_check(failures)
