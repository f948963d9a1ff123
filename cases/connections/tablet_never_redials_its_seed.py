#!/usr/bin/env python3
"""Two relays are joined only by a tablet and its seed, another tablet. While the relays are down, the seed dials that tablet.
The fleet must converge within 60 s after the relays return.

Observed: the seed closes its link as redundant once both tablets have a relay, and the tablet never dials it again.
With TEST_CONTROL=1 the link that the tablet has dialled is never cut.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))


def start_node(name: str, role: str = "tablet", flags: tuple[str, ...] = (), **options: object) -> Node:
    return Node(name, role, discovery=True, flags=["--mdns=false", *flags], **options)


def is_connected(node: Node, other: Node) -> bool:
    return any(peer["name"] == other.name and peer["connected"] for peer in node.get_status()["peers"])


set_up()
# Nothing listens at the advertised addresses, so these nodes are reached only as seeds.
first = start_node("first", "relay", (f"--advertise=127.0.0.1:{allocate_port()}",), initialize=True)
second = start_node("second", "relay", (f"--advertise=127.0.0.1:{allocate_port()}",))
seed = start_node("seed", flags=(f"--advertise=127.0.0.1:{allocate_port()}",), peers=[first])
seed_link = Link(seed)
tablet = start_node("tablet", peers=[second, seed_link])
nodes = [first, second, seed, tablet]
wait_for_convergence(nodes)

for relay in first, second:
    stop_node(relay)
if not IS_CONTROL:
    seed_link.set_enabled(False)
    time.sleep(5)
    wait_until(lambda: is_connected(seed, tablet) and is_connected(tablet, seed), 90, "the seed dials the tablet")
    seed_link.set_enabled(True)
for relay in first, second:
    relay.start()
wait_until(lambda: is_connected(seed, first) and is_connected(tablet, second), 60, "both tablets have a relay")
time.sleep(3)
for relay in first, second:
    relay.put("late/" + relay.name, "open")
elapsed_s = poll_until(lambda: has_converged(nodes), 57)
log_message("convergence:", elapsed_s)
finish_check([f"the fleet has not converged within 60 s: {describe_node(tablet)}"] if elapsed_s is None else [])
