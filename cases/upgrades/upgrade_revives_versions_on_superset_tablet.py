#!/usr/bin/env python3
"""After an upgrade from fbfa372, two tablets sync without a relay. One has pruned the writes that supersede the other's values.
They may wait for a relay, and neither may show a conflict. Once they reach a relay, all nodes must converge on the later values."""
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
poll_until(lambda: has_converged(tablets), 10)
failures = [f"{tablet.name} has {count} conflicts without a relay, expected 0" for tablet in tablets if (count := count_conflicts(tablet))]
site.ahead_link.set_enabled(True), site.behind_link.set_enabled(True)
if poll_until(lambda: has_converged(site.nodes) and not any(map(count_conflicts, site.nodes)), 60) is None:
    failures += [f"{node.name} has {count_conflicts(node)} conflicts, expected 0: {describe_node(node)}" for node in site.nodes]
failures += [f"{tablet.name} has the values {values}, expected none and 'done'"
             for tablet in tablets if (values := [tablet.get(f"order/{index}")[1] for index in (0, 1)]) != [None, "done"]]
finish_check(failures)
