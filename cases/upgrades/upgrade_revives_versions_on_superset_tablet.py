#!/usr/bin/env python3
"""After an upgrade from fbfa372, two tablets sync without a relay. One has pruned the writes that supersede the other's values.
Both must show the later values, which the earlier ones may join as conflicts; see guarantees.md. A relay with all history must remove those."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from upgrade import *
site = SiteFleet()
relay, tablets = site.relays[0], [site.behind, site.ahead]
for index in range(100):
    relay.put(f"order/{index}", "open")
site.disconnect_tablets()
for index in range(100):
    relay.put(f"order/{index}", "done") if index else relay.delete("order/0")
site.send_snapshot_to_ahead()
site.upgrade_nodes()
log_message("before the site sync:", list_live_values(site.ahead, "order/0"), list_live_values(site.ahead, "order/1"))
site.site_link.set_enabled(True)
wait_for_convergence(tablets)
failures = [f"{tablet.name} has the values {values}, expected none and 'done'"
            for tablet in tablets if (values := [tablet.get(f"order/{index}")[1] for index in (0, 1)]) != [None, "done"]]
site.ahead_link.set_enabled(True), site.behind_link.set_enabled(True)
if poll_until(lambda: has_converged(site.nodes) and not any(map(count_conflicts, site.nodes)), 60) is None:
    failures += [f"{node.name} has {count_conflicts(node)} conflicts, expected 0: {describe_node(node)}" for node in site.nodes]
finish_check(failures)
