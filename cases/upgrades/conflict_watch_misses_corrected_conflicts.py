#!/usr/bin/env python3
"""A client mirrors a prefix with a watch (conflicts=true) and a scan, and scans again whenever its watch ends. After an upgrade from fbfa372, a state
merge between two tablets leaves superseded versions as conflicts, which a later state merge with a relay removes. The mirror must then equal a scan, in
its winners and its conflict counts. TEST_CONTROL=1 omits the merge between the tablets."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from upgrade import *

site = SiteFleet()
relay, tablet = site.relays[0], site.ahead
for index in range(100):
    relay.put(f"order/{index}", "open")
site.disconnect_tablets()
for index in range(100):
    relay.put(f"order/{index}", "done") if index else relay.delete("order/0")
site.send_snapshot_to_ahead()
site.upgrade_nodes()
if os.environ.get("TEST_CONTROL") != "1":
    site.site_link.set_enabled(True)
    poll_until(lambda: has_converged([site.behind, tablet]) and count_conflicts(tablet), 40)
    site.site_link.set_enabled(False)
    time.sleep(2)
mirrors, scan_counts, event_counts = {}, {}, {}


def scan_orders(node):
    return {record["key"]: record for record in map(json.loads, node.send("GET", "/v1/kv?prefix=order/")[1].splitlines())}


def run_mirror(node):
    while node.process.poll() is None:
        with contextlib.suppress(OSError, http.client.HTTPException), node.open_response("GET", "/v1/watch?prefix=order/&conflicts=true") as response:
            mirror = mirrors[node] = scan_orders(node)
            scan_counts[node] = scan_counts.get(node, 0) + 1
            for line in response:
                if line.startswith(b"data: ") and "key" in (record := json.loads(line[6:])):
                    event_counts[node] = event_counts.get(node, 0) + 1
                    if record["version"] >= mirror.get(record["key"], record)["version"]:
                        mirror[record["key"]] = record


tablets = [site.behind, site.ahead]
for node in tablets:
    threading.Thread(target=run_mirror, args=(node,), daemon=True).start()
wait_until(lambda: len(mirrors) == 2, 10, "set-up: the first scans")
log_message("conflict counts before the relay:", [count_conflicts(node) for node in tablets])
site.ahead_link.set_enabled(True), site.behind_link.set_enabled(True)
wait_for_convergence(site.nodes)
poll_until(lambda: not any(count_conflicts(node) for node in tablets), 60)
time.sleep(20)
failures = []
for node in tablets:
    records, mirror = scan_orders(node), {key: record for key, record in mirrors[node].items() if not record.get("deleted")}
    log_message(f"{node.name}: conflict_count={count_conflicts(node)} scan_count={scan_counts[node]} event_count={event_counts.get(node, 0)}")
    for field in ("version", "conflicts"):
        if mismatch_count := sum(records.get(key, {}).get(field) != mirror.get(key, {}).get(field) for key in records.keys() | mirror.keys()):
            failures.append(f"{node.name}: the field {field!r} of {mismatch_count} keys differs between the mirror and a scan, with no event and no end of the watch")
finish_check(failures)
