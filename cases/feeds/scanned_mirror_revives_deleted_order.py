#!/usr/bin/env python3
"""A mirror that starts as release caf0db8 documented must equal a scan: take a cursor with since=now, scan, and keep each key's greatest version from the feed.

A technician edits 10 orders offline, and the back office then deletes them. The mirror starts, as after a 410, and the tablet returns.
The edits lose to the tombstones on every replica. TEST_CONTROL=1 starts the mirror before the deletes.
Observed: the scan omits the tombstones, so the mirror has the 10 deleted orders for good. See journal/bugs/mirror-revives-deleted-keys.md.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

SCAN_PATH = "/v1/kv?prefix=orders/"
IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))
flags = ["--mdns=false"]
relay, = start_relays(1, flags=flags)
tablet = Node("tablet", peers=[relay], flags=flags)
mirror = {}


def read_lines(path):
    status, content, _ = relay.send("GET", path)
    require(status == 200, f"set-up: GET {path} returned {status}")
    return [json.loads(line) for line in content.splitlines()]


def apply_record(record):
    if record["version"] > mirror.get(record["key"], {"version": ""})["version"]:
        mirror[record["key"]] = record


def apply_feed(cursor):
    """Applies the feed from cursor to the mirror, and returns the last cursor."""
    lines = read_lines(f"/v1/changes?prefix=orders/&since={cursor}")
    for line in lines:
        for operation in line.get("operations", []):
            apply_record(operation)
    return lines[-1]["cursor"]


def start_mirror():
    cursor = apply_feed("now")
    for record in read_lines(SCAN_PATH) + read_lines("/v1/conflicts?prefix=orders/"):
        apply_record(record)
    return cursor


keys = [f"orders/{index}/details" for index in range(20)]
for key in keys:
    relay.put(key, "pump")
wait_for_convergence([relay, tablet])
tablet.call("PUT", "/v1/sync-mode", b'{"mode":"off"}')
for key in keys[:10]:
    tablet.put(key, "pump and valve")
time.sleep(0.1)
if IS_CONTROL:
    cursor = start_mirror()
for key in keys[:10]:
    relay.delete(key)
if not IS_CONTROL:
    cursor = start_mirror()
tablet.call("PUT", "/v1/sync-mode", b'{"mode":"full"}')
wait_for_convergence([relay, tablet])
apply_feed(cursor)

expected = {record["key"]: record["value"] for record in read_lines("/v1/kv?prefix=orders/") if not record.get("deleted")}
mirrored = {key: record["value"] for key, record in mirror.items() if not record.get("deleted")}
require(len(expected) == 10, f"set-up: the scan has {len(expected)} keys, expected 10")
extra_keys = sorted(mirrored.keys() - expected.keys())
finish_check([f"the mirror has {len(mirrored)} keys and the scan {len(expected)}; deleted keys in the mirror: {extra_keys}"] if mirrored != expected else [])
