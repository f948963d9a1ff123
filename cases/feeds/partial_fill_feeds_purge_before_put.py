#!/usr/bin/env python3
"""A new relay joins by a snapshot and fills its hole with the puts of ten orders and with their purge, but no peer has the deletes between them.
A new mirror that follows docs/changes.md on that relay must equal a scan.

Observed: the feed sends the purge before the puts that are its ancestors, so the mirror keeps the deleted orders. TEST_CONTROL=1 keeps the tombstones.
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


def wait_for_prune():
    merged_count = depot.get_status()["merged_blocks"]
    require(poll_until(lambda: depot.get_status()["pruned_blocks"] >= merged_count, 60) is not None, "set-up: the depot has not pruned")


depot, = start_relays(1, flags=["--retention-age", "6s"])
tablet = Node("tablet", peers=[depot], flags=["--retention-age", "6s"])  # The depot prunes only blocks that a peer has.
depot.put("notes/0", "pruned before the branch joins")
wait_for_convergence([depot, tablet])
wait_for_prune()
link = Link(depot)
branch = Node("branch", "relay", peers=[link], flags=["--retention-bytes", str(1 << 30)])  # With a retention it fills no hole.
wait_for_convergence([depot, branch])
for key in KEYS:
    depot.put(key, "open")
wait_for_convergence([depot, branch])

link.set_enabled(False)
branch.put("notes/1", "written during the outage")
for key in DELETED_KEYS:
    depot.delete(key)
wait_for_prune()
# Without --retention-age, the depot keeps the block of the purge for the rest of the case.
stop_node(depot)
depot.flags = [] if IS_CONTROL else ["--tombstone-retention", "2s"]
depot.start()
if not IS_CONTROL:
    require(poll_until(lambda: all("ETag" not in depot.send("GET", f"/v1/kv/{key}")[2] for key in DELETED_KEYS), 90) is not None, "set-up: no purge")
link.set_enabled(True)
branch.call("POST", "/v1/network-changed")
wait_for_convergence([depot, branch])

newcomer = Node("newcomer", "relay", peers=[branch])
wait_for_convergence([branch, newcomer])
Mirror().read_feed(newcomer)  # A feed waits until the hole is filled from the connected peers.
stop_node(newcomer)
newcomer.peers.append(depot.port)
newcomer.start()


def has_filled_blocks():
    blocks = [line for line in Mirror().read_feed(newcomer) if "block" in line]
    return any(line["operations"] for line in blocks) and (IS_CONTROL or any("purges" in line for line in blocks))


require(poll_until(has_filled_blocks, 90) is not None, "set-up: the new relay has not fetched the puts and the purge")
mirror = Mirror()
lines = mirror.read_feed(newcomer)
log_message("feed:", ["gap" if "gap" in line else "purge" if "purges" in line else "put" for line in lines])
expected_keys = {json.loads(line)["key"] for line in newcomer.send("GET", "/v1/kv?prefix=orders/")[1].splitlines()}
require(len(expected_keys) == len(KEYS) - len(DELETED_KEYS), f"set-up: the scan has {len(expected_keys)} keys")
mirrored_keys = {key for key, record in mirror.records.items() if not record.get("deleted")}
finish_check([] if mirrored_keys == expected_keys else [f"a new mirror has {len(mirrored_keys)} keys and the scan {len(expected_keys)}"])
