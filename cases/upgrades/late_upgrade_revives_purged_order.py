#!/usr/bin/env python3
"""Two tablets of fbfa372, one of them pruned, are away while their fleet deletes orders, upgrades and purges the tombstones.
When they return, no deleted order and no overwritten value may return, and their unsent writes must arrive."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from upgrade import *

ORDER_COUNT, OVERWRITE_COUNT = 20, 40
site = SiteFleet()
relay = site.relays[0]
for key in "meter", *(f"order/{index}" for index in range(ORDER_COUNT)):
    relay.put(key, "open")
site.disconnect_tablets()
site.send_snapshot_to_ahead()
for tablet in site.ahead, site.behind:
    tablet.put(f"unsent/{tablet.name}", "1")
for index in range(OVERWRITE_COUNT):
    relay.put("meter", str(index))
for index in range(ORDER_COUNT):
    relay.call("DELETE", f"/v1/kv/order/{index}")
wait_for_convergence(site.relays)
for node in site.relays:
    node.flags = [*node.flags, "--tombstone-retention", "2s"]
site.upgrade_nodes()
wait_until(lambda: all(node.send("GET", f"/v1/versions/order/{ORDER_COUNT - 1}")[0] == 404 for node in site.relays), 60, "set-up: the orders are purged")
for link, tablet in (site.ahead_link, site.ahead), (site.behind_link, site.behind):
    link.set_enabled(True)
    wait_until(lambda: has_converged([*site.relays, tablet]) and tablet.get_status()["health"]["code"] == "current", 60, f"{tablet.name} is current")


def list_failures() -> list[str]:
    expected = [f"unsent/{tablet.name}" for tablet in (site.ahead, site.behind)]
    return [f"{node.name} has {order_count} orders and {count_conflicts(node)} conflicts, expected none, and the keys {expected}"
            for node in site.nodes
            if (order_count := len(node.send("GET", "/v1/kv?prefix=order/")[1].splitlines())) or count_conflicts(node) or any(node.get(key)[0] != 200 for key in expected)]


poll_until(lambda: not list_failures(), 30)
finish_check(list_failures())
