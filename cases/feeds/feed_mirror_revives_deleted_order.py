#!/usr/bin/env python3
"""A mirror that follows docs/changes.md must equal a scan: read the feed from its start with gaps=true, and keep each key's greatest version.

A technician edits 10 orders offline, and the back office then deletes them. The mirrors start, as after a 410, and the tablet returns.
The edits lose to the tombstones on every replica. One mirror reads a relay with all history, one a relay that has pruned the deletes,
and one a tablet that has them only from a snapshot. TEST_CONTROL=1 starts the relays' mirrors before the deletes.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))
flags = ["--mdns=false"]
relay, = start_relays(1, flags=flags)
depot = Node("depot", "relay", peers=[relay], flags=[*flags, "--retention-bytes", str(8 << 20)])
tablet = Node("tablet", peers=[relay], flags=flags)


def read_lines(node, path):
    status, content, _ = node.send("GET", path)
    require(status == 200, f"set-up: GET {path} on {node.name} returned {status}")
    return [json.loads(line) for line in content.splitlines()]


class Mirror:
    def __init__(self, node):
        self.node, self.records, self.cursor = node, {}, ""
        self.first_lines = self.apply_feed()

    def apply_feed(self):
        """Applies the feed from the cursor, and returns its lines."""
        lines = read_lines(self.node, "/v1/changes?gaps=true&prefix=orders/" + (f"&since={self.cursor}" if self.cursor else ""))
        for line in lines:
            for record in line.get("operations", []):
                if record["version"] > self.records.get(record["key"], {"version": ""})["version"]:
                    self.records[record["key"]] = record
        self.cursor = lines[-1]["cursor"]
        return lines


def has_delete_block(lines):
    return any(record.get("deleted") for line in lines if "block" in line for record in line["operations"])


keys = [f"orders/{index}/details" for index in range(20)]
for key in keys:
    relay.put(key, "pump")
wait_for_convergence([relay, depot, tablet])
tablet.call("PUT", "/v1/sync-mode", b'{"mode":"off"}')
for key in keys[:10]:
    tablet.put(key, "pump and valve")
time.sleep(0.1)
if IS_CONTROL:
    mirrors = [Mirror(relay), Mirror(depot)]
for key in keys[:10]:
    relay.delete(key)
if not IS_CONTROL:
    wait_for_convergence([relay, depot])
    write_overwrites(relay, 40 << 20)
    wait_until(lambda: depot.get_status().get("pruned_blocks", 0) > 100, 60, "set-up: the prune")
    newcomer = Node("newcomer", peers=[relay], flags=flags)
    wait_for_convergence([relay, depot, newcomer])
    mirrors = [Mirror(relay), Mirror(depot), Mirror(newcomer)]
    for mirror in mirrors[1:]:
        require(not has_delete_block(mirror.first_lines), f"set-up: {mirror.node.name} stores the blocks of the deletes")
tablet.call("PUT", "/v1/sync-mode", b'{"mode":"full"}')
wait_for_convergence([tablet, *(mirror.node for mirror in mirrors)])

faults = []
for mirror in mirrors:
    late_keys = {record["key"] for line in mirror.apply_feed() for record in line.get("operations", []) if record.get("value") == "pump and valve"}
    require(late_keys == set(keys[:10]), f"set-up: the feed of {mirror.node.name} has {len(late_keys)} late edits, expected 10")
    expected = {record["key"]: record["value"] for record in read_lines(mirror.node, "/v1/kv?prefix=orders/")}
    require(len(expected) == 10, f"set-up: the scan has {len(expected)} keys, expected 10")
    mirrored = {key: record["value"] for key, record in mirror.records.items() if not record.get("deleted")}
    if mirrored != expected:
        extra_keys = sorted(mirrored.keys() - expected.keys())
        faults.append(f"the mirror of {mirror.node.name} has {len(mirrored)} keys and the scan {len(expected)}; deleted keys in the mirror: {extra_keys}")
finish_check(faults)
