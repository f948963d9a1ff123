#!/usr/bin/env python3
"""A mirror that watches, scans and keeps the greater version of each key (docs/api.md, Watch) must equal the store.
As documented, it resumes an ended stream, and starts again after a 410.

A technician edits an order offline. The depot deletes it, the tombstone is purged, and the technician returns.
Observed: the store has the edit, whose version is less than the tombstone that the watch reported, so the mirror keeps the key deleted for good.
TEST_CONTROL=1 keeps the default --tombstone-retention, so nothing is purged during the test.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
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
PATH = "/v1/watch?prefix=orders/"
stream = relay.open_response("GET", PATH)
# Each watch has its events, which begin with its scan. The mirror is that of the last.
watches = [events]


def collect_events():
    response, cursor = stream, stream.headers["Dagkv-Cursor"]
    with contextlib.suppress(OSError):
        while True:
            with contextlib.suppress(http.client.HTTPException):
                for line in response:
                    if line.startswith(b"id:"):
                        cursor = line[3:].decode().strip()
                    elif line.startswith(b"data:") and "key" in (event := json.loads(line[5:])):
                        watches[-1].append(event)
            if (response := relay.open_response("GET", f"{PATH}&cursor={cursor}")).status == 410:
                response = relay.open_response("GET", PATH)
                cursor = response.headers["Dagkv-Cursor"]
                watches.append([json.loads(line) for line in relay.send("GET", "/v1/kv?prefix=orders/")[1].splitlines()])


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
require(poll_until(lambda: any(event["key"] == "orders/end" for event in watches[-1]), 20) is not None, "set-up: the watch did not report orders/end")
failures = []
for events in watches:
    key_events = [event for event in events if event["key"] == key]
    if (versions := [event["version"] for event in key_events]) != sorted(versions):
        failures.append(f"the watch reported an older version after a newer one: {versions}")
if IS_CONTROL and len(watches) > 1:
    failures.append("the cursor expired without a purge")
if (mirrored := max(key_events, key=lambda event: event["version"]).get("value")) != relay.get(key)[1]:
    failures.append(f"the mirror has {mirrored!r}, and the store has {relay.get(key)[1]!r}")
finish_check(failures)
