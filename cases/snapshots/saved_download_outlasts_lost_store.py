#!/usr/bin/env python3
"""A tablet that loses its store during a snapshot download must not become ready without the keys that it had shown.

A tablet that has never written has 100 orders. It is stopped in the middle of a catch-up by snapshot, and loses its store: the directories log, index and values.
It starts again while the relay takes two writes a second. Expected: it refuses reads until it has caught up, and then returns every order.
TEST_CONTROL=1 stops the tablet before the download begins.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
ORDER_COUNT, OBSERVATION_S = 100, 65


def count_orders(node):
    """Returns None while node refuses reads."""
    status, content, _ = node.send("GET", "/v1/kv?prefix=order/")
    return len(content.splitlines()) if status == 200 else None


relay, = start_relays(1)
relay.import_chain({"key": f"order/{index:03d}", "value": "open"} for index in range(ORDER_COUNT))
link = Link(relay)
tablet = Node("tablet", peers=[link])
wait_for_convergence([relay, tablet])
require(count_orders(tablet) == ORDER_COUNT, "set-up: the tablet lacks orders")
link.set_enabled(False)
write_overwrites(relay, 32 << 20, key_count=64)
if not IS_CONTROL:
    link.rate = 500_000
    link.set_enabled(True)
    tablet.call("POST", "/v1/network-changed")
    require(poll_until(lambda: tablet.get_status().get("snapshot_bytes", 0) > 300_000, 30, 0.05) is not None, "set-up: the tablet saves no chunk")
stop_node(tablet)
for name in ("log", "index", "values"):
    shutil.rmtree(f"{tablet.data_directory}/{name}", ignore_errors=True)

link.rate = None
link.set_enabled(True)
tablet.start()
start_time, incomplete = time.monotonic(), []
while time.monotonic() - start_time < OBSERVATION_S:
    relay.put("live", str(time.monotonic()))
    if (order_count := count_orders(tablet)) == ORDER_COUNT:
        break
    if order_count is not None:
        incomplete.append((time.monotonic(), order_count, tablet.get_status()["health"]["code"]))
    time.sleep(0.5)
log_message(describe_node(tablet))
if incomplete:
    sys.exit(f"the ready tablet has returned {incomplete[0][1]} orders for {incomplete[-1][0] - incomplete[0][0]:.0f} s with the health {incomplete[-1][2]}, "
             f"and now returns {order_count}, expected {ORDER_COUNT} or a refusal")
require(order_count == ORDER_COUNT, f"the tablet refuses reads after {OBSERVATION_S} s, expected {ORDER_COUNT} orders")
print(f"the tablet has refused reads, and then returned {order_count} orders")
