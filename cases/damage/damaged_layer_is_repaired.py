#!/usr/bin/env python3
"""A bad sector in a tablet's layer file must give errors, never other values, and the tablet must repair it without a rebuild.

The tablet has live edits of that file's values in a second layer. It is offline when it first reads the sector.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from failing_disk import *

KEY_COUNT = 20000
relay, disk = start_relays(1)[0], FailingDisk()
history = list(generate_orders(5 * KEY_COUNT, 1, KEY_COUNT))
relay.import_chain(history)
orders = history[-KEY_COUNT:]
wait_for_layers(relay)
tablet = Node("tablet", peers=[relay], data_directory=f"{disk.mount_point}/data")
wait_for_convergence([relay, tablet])
stop_node(tablet)
damaged_path = max(list_store_files(tablet, "layers"), key=os.path.getsize)

for _ in range(12):
    for order in orders[::4]:
        order["value"] = json.dumps(json.loads(order["value"]) | {"signature": os.urandom(32).hex()}, separators=(",", ":"))
    relay.import_chain(orders[::4])
wait_for_layers(relay)
tablet.start()
wait_for_convergence([relay, tablet])
require(tablet.get_counter("snapshots_installed") > 0 and os.path.exists(damaged_path), "set-up: the tablet has not caught up by further layers")
stop_node(tablet)
stop_node(relay)

disk.add_bad_sector(damaged_path, os.path.getsize(damaged_path) // 2)
tablet.start()
failures, unreadable_count = [], 0
middle_orders = sorted(orders, key=lambda order: order["key"])[KEY_COUNT * 2 // 5:KEY_COUNT * 3 // 5]
for order in middle_orders:
    status, value = tablet.get(order["key"])
    unreadable_count += status >= 500
    if status < 500 and value != order["value"]:
        failures.append(f"{order['key']} has the status {status} and the value {value!r}, expected {order['value']!r} or an error")
require(unreadable_count > 0, "set-up: no read has reached the bad sector")

relay.start()
if not poll_until(lambda: not os.path.exists(damaged_path), 90):
    failures.append(f"the damaged file remains after {unreadable_count} failed reads: {describe_node(tablet)}")
elif glob.glob(f"{tablet.data_directory}/store-*"):
    failures.append("the tablet has rebuilt its store")
else:
    require_equal_state([relay, tablet])
finish_check(failures)
