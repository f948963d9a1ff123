#!/usr/bin/env python3
"""After an upgrade from fbfa372, two tablets sync without a relay. One has every block of the other, so neither may show a superseded version.
They may instead wait for a relay, and must then not be `current`."""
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
has_synced = poll_until(lambda: has_converged(tablets), 30) is not None
time.sleep(60)
failures = [] if has_synced or site.behind.get_status()["health"]["code"] != "current" else ["the tablets have not synced, and behind is current"]
for tablet in tablets:
    conflict_count = len(tablet.send("GET", "/v1/conflicts")[1].splitlines())
    log_message(list_live_values(tablet, "order/0"), list_live_values(tablet, "order/1"), describe_node(tablet))
    if conflict_count:
        failures.append(f"{tablet.name} has {conflict_count} conflicts, expected 0: no two writes were concurrent")
finish_check(failures)
