#!/usr/bin/env python3
"""A mirror that watches, scans and keeps the greater version of each key (docs/api.md, Watch) must equal the store.

A technician edits an order offline. The depot deletes it, the tombstone is purged, and the technician returns.
Observed: the store has the edit, whose version is less than the tombstone that the watch reported, so the mirror keeps the key deleted for good.
TEST_CONTROL=1 keeps the default --tombstone-retention, so nothing is purged during the test.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "lib"))
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))


def set_sync_mode(node, mode):
    node.call("PUT", "/v1/sync-mode", json.dumps({"mode": mode}).encode())
    time.sleep(0.3)


def wait_for_purge(node, key):
    if not IS_CONTROL:
        require(poll_until(lambda: "ETag" not in node.send("GET", f"/v1/kv/{key}")[2], 90) is not None, f"set-up: {key} was not purged within 90 s")


relay, = start_relays(1, flags=[] if IS_CONTROL else ["--tombstone-retention", "2s"])
technician = Node("technician", peers=[relay])
nodes, key, events = [relay, technician], "orders/1", []
stream = relay.open_response("GET", "/v1/watch?prefix=orders/")


def collect_events():
    with contextlib.suppress(OSError, http.client.HTTPException):
        for line in stream:
            if line.startswith(b"data:") and "key" in (event := json.loads(line[5:])):
                events.append(event)


threading.Thread(target=collect_events, daemon=True).start()
relay.put(key, "open")
wait_for_convergence(nodes)
set_sync_mode(technician, "off")
technician.put(key, "report")
time.sleep(0.05)
relay.delete(key)
wait_for_purge(relay, key)
set_sync_mode(technician, "full")
wait_for_convergence(nodes)
relay.put("orders/end", "x")
require(poll_until(lambda: any(event["key"] == "orders/end" for event in events), 20) is not None, "set-up: the watch did not report orders/end")
key_events = [event for event in events if event["key"] == key]
failures, versions = [], [event["version"] for event in key_events]
if versions != sorted(versions):
    failures.append(f"the watch reported an older version after a newer one: {versions}")
if (mirrored := max(key_events, key=lambda event: event["version"]).get("value")) != relay.get(key)[1]:
    failures.append(f"the mirror has {mirrored!r}, and the store has {relay.get(key)[1]!r}")
finish_check(failures)
