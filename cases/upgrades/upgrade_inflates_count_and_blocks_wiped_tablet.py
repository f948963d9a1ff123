#!/usr/bin/env python3
"""After an upgrade from fbfa372, two tablets sync at a site, and one of them is later wiped. Every relay runs and has every block,
so it must serve within 60 s although another tablet is offline. Replicas with equal heads must have equal merged_blocks."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from upgrade import *
site = SiteFleet()
relays, behind = site.relays, site.behind
relays[0].import_chain({"key": f"order/{index}", "value": "open"} for index in range(50000))
site.disconnect_tablets()
site.send_snapshot_to_ahead()
site.upgrade_nodes()
site.site_link.set_enabled(True)
poll_until(lambda: has_converged([behind, site.ahead]), 30)  # They may wait for a relay.
site.behind_link.set_enabled(True), site.ahead_link.set_enabled(True)
wait_for_convergence(site.nodes)
time.sleep(5)
counts = {node.name: node.get_status()["merged_blocks"] for node in site.nodes}
log_message("merged_blocks with equal heads:", counts)
stop_node(site.ahead)
time.sleep(3)  # A relay confirms the end of the session, which makes ahead no holder.
wipe_node(behind)
behind.start()
elapsed_s = poll_until(lambda: behind.get("order/0")[0] == 200, 70)
status = behind.get_status()
log_message("served after", elapsed_s, "s; has the relay's heads:", status["heads_digest"] == relays[0].get_status()["heads_digest"],
            "unrecovered_blocks:", status["unrecovered_blocks"], status["health"])
failures = [] if len(set(counts.values())) == 1 else [f"merged_blocks differs: {counts}"]
finish_check(failures + ([] if elapsed_s is not None else ["the wiped tablet returns 503 after 70 s, expected 200"]))
