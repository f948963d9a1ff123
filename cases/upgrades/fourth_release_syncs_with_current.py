#!/usr/bin/env python3
"""A fleet has one relay of the fourth release and one of the current release, and a tablet of each release at each relay.
They exchange live edits, snapshots in both directions, state that came from layers, attachments, device records and the end of a read grant.

Expected: all converge to equal states without a false conflict, and no node logs a malformed message or an invalid statement.
TEST_CONTROL=1 runs the current release on every node."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from depots import *

OLD_BINARY = BINARY if os.environ.get("TEST_CONTROL") == "1" else build_release("2bb644c")
KEY_COUNT = 12000


def edit_orders(node, key_count):
    node.import_chain({**order, "value": order["value"][:-1] + f',"revision":"{os.urandom(8).hex()}"}}'} for order in generate_orders(key_count, 1))


def require_agreement(nodes):
    wait_for_convergence(nodes)
    require_equal_state(nodes)
    for node in nodes:
        require(not read_body(node, "/v1/conflicts"), f"{node.name} lists conflicts, expected none")


def set_connected(tablet, is_connected):
    links[tablet].set_enabled(is_connected)


set_up(OLD_BINARY)
relay_flags = ["--snapshot-min-bytes", "65536"]
# With this threshold the relay offers layers, and never key ranges.
new_relay = Node("new-relay", "relay", initialize=True, flags=["--snapshot-min-bytes", str(1 << 30)])
old_relay = Node("old-relay", "relay", peers=[new_relay], binary=OLD_BINARY, flags=relay_flags)
relays, links = [new_relay, old_relay], {}
for relay in relays:
    for release, binary in ("old", OLD_BINARY), ("new", BINARY):
        link = Link(relay)
        links[Node(f"{release}-at-{relay.name}", peers=[link], binary=binary)] = link
tablets = list(links)
old_tablet = tablets[0]
nodes = [*relays, *tablets]
wait_for_convergence(nodes)
edit_orders(old_relay, KEY_COUNT)
require_agreement(nodes)
for node in nodes:
    edit_orders(node, 500)
    require_agreement(nodes)
log_message("live edits have converged")

for tablet in tablets:
    set_connected(tablet, False)
# Only the root builds layers.
stop_node(old_relay)
for _ in range(5):
    edit_orders(new_relay, KEY_COUNT)
wait_for_layers(new_relay)
layered = Node("layered", peers=[new_relay])
nodes.append(layered)
wait_for_convergence([new_relay, layered])
require(list_store_files(layered, "layers"), "set-up: the joining tablet has no layers")
stop_node(new_relay)
new_relay.flags = relay_flags
for relay in relays:
    relay.start()
wait_for_convergence(relays)
for _ in range(10):
    edit_orders(old_relay, 3000)
wait_for_convergence(relays)
for tablet in tablets[1:]:
    set_connected(tablet, True)
require_agreement([*relays, *tablets[1:]])
for tablet in tablets[1:]:
    require(tablet.get_counter("snapshots_installed") > 0, f"set-up: {tablet.name} has taken no snapshot")
# This tablet takes its state from one that has the short names of layers, and that lacks the blocks.
stop_node(old_tablet)
old_tablet.peers = [layered.port]
old_tablet.start()
require_agreement(nodes)
stop_node(old_tablet)
old_tablet.peers = [links[old_tablet].port]
set_connected(old_tablet, True)
old_tablet.start()
joining = Node("old-joining", peers=[new_relay], binary=OLD_BINARY)
nodes.append(joining)
require_agreement(nodes)
require(joining.get_counter("snapshots_installed") > 0, "set-up: the joining tablet has taken no snapshot")
log_message("snapshots have converged")

# The pause keeps the attachment unreplicated, and so in a device record that the relays exchange.
photo = os.urandom(2 << 20)
old_relay.process.send_signal(signal.SIGSTOP)
new_relay.call("PUT", "/v1/attachments/photos/relay", photo)
time.sleep(2)
old_relay.process.send_signal(signal.SIGCONT)
for tablet in tablets:
    tablet.call("PUT", f"/v1/attachments/photos/{tablet.name}?wait=relay", photo + tablet.name.encode())
require_agreement(nodes)
for relay in relays:
    for tablet in tablets:
        wait_until(lambda: relay.send("GET", f"/v1/attachments/photos/{tablet.name}")[1] == photo + tablet.name.encode(), 60, f"the attachment of {tablet.name} on {relay.name}")
log_message("attachments have arrived")

describe_dataset("catalogue", relays)
for tablet in tablets:
    grant_datasets(new_relay, tablet.name, "--read", "catalogue")
wait_for_dataset([*relays, *tablets], "catalogue")
for tablet in tablets:
    grant_datasets(new_relay, tablet.name, "--write", "default")
# The last tablet needs a relay of the current release to confirm that it may leave.
for tablet in tablets[:3]:
    wait_until(lambda: tablet.send("GET", "/v1/datasets/catalogue/kv")[0] == 404, 60, f"the end of the read grant of {tablet.name}")
for node in nodes:
    node.put(f"last/{node.name}", "1")
require_agreement(nodes)
for node in nodes:
    complaints = [line for line in read_log(node).splitlines() if any(word in line for word in ("malformed", "invalid", "revision of the protocol", "panic"))]
    require(not complaints, f"{node.name} has logged {complaints[:1]}, expected no protocol error")
