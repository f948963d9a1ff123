#!/usr/bin/env python3
"""A relay is cut off for longer than the other relay's retention, accepts one write meanwhile, and catches up by a state merge. A mirror that follows
docs/changes.md then moves to it with its cursor, after ten orders were deleted and purged. The mirror must equal a scan.

Observed: the feed repeats the relay's whole log from before the outage, and skips the hole with the deletes and purges without a gap line.
TEST_CONTROL=1 omits the write during the outage.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
KEYS = [f"orders/{index:05d}" for index in range(20)]
DELETED_KEYS = KEYS[:10]


class Mirror:
    def __init__(self):
        self.records, self.cursor = {}, ""

    def apply_record(self, record):
        if record["version"] > self.records.get(record["key"], {"version": ""})["version"]:
            self.records[record["key"]] = record

    def apply_line(self, line):
        if line.get("reset"):
            self.records.clear()
        for record in line["operations"]:
            self.apply_record(record)
        for purge in line.get("purges", []):
            if self.records.get(purge["key"], purge)["version"] <= purge["version"]:
                self.records.pop(purge["key"], None)
            if "winner" in purge:
                self.apply_record(purge["winner"])

    def read_feed(self, node):
        """Returns the lines before the cursor."""
        status, content, _ = node.send("GET", f"/v1/changes?gaps=true&prefix=orders/&timeout=90&since={self.cursor}")
        if status == 410 and self.cursor:
            self.records, self.cursor = {}, ""
            return self.read_feed(node)
        require(status == 200, f"set-up: the feed of {node.name} returned {status}")
        *lines, last_line = map(json.loads, content.splitlines())
        for line in lines:
            self.apply_line(line)
        self.cursor = last_line["cursor"]
        return lines


flags = ["--tombstone-retention", "2s"]
depot, = start_relays(1, flags=[*flags, "--retention-age", "8s"])
link = Link(depot)
archive = Node("archive", "relay", peers=[link], flags=flags)
tablet = Node("tablet", peers=[depot])  # The depot prunes only blocks that a peer has.
wait_for_convergence([depot, archive, tablet])
for key in KEYS:
    depot.put(key, "open")
wait_for_convergence([depot, archive])
mirror = Mirror()
mirror.read_feed(depot)

link.set_enabled(False)
if not IS_CONTROL:
    archive.put("notes/1", "written during the outage")
for key in DELETED_KEYS:
    depot.delete(key)
require(poll_until(lambda: all("ETag" not in depot.send("GET", f"/v1/kv/{key}")[2] for key in DELETED_KEYS), 90) is not None, "set-up: no purge")
merged_count = depot.get_status()["merged_blocks"]
require(poll_until(lambda: depot.get_status()["pruned_blocks"] >= merged_count, 60) is not None, "set-up: the depot has not pruned")
mirror.read_feed(depot)
require(sorted(mirror.records) == KEYS[len(DELETED_KEYS):], f"set-up: the mirror has {len(mirror.records)} keys before it moves")

link.set_enabled(True)
archive.call("POST", "/v1/network-changed")
wait_for_convergence([depot, archive])
lines = mirror.read_feed(archive)
expected_keys = {json.loads(line)["key"] for line in archive.send("GET", "/v1/kv?prefix=orders/")[1].splitlines()}
require(len(expected_keys) == len(KEYS) - len(DELETED_KEYS), f"set-up: the scan has {len(expected_keys)} keys")
mirrored_keys = {key for key, record in mirror.records.items() if not record.get("deleted")}
finish_check([] if mirrored_keys == expected_keys else
             [f"the mirror has {len(mirrored_keys)} keys and the scan {len(expected_keys)}, after {sum('block' in line for line in lines)} repeated blocks "
              f"and {sum('gap' in line for line in lines)} gap lines"])
