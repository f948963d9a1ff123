#!/usr/bin/env python3
"""A new mirror that follows docs/changes.md reads the first gap of a pruned relay, which is stopped with SIGTERM meanwhile. Before the mirror resumes
from its last cursor, ten orders are deleted, purged and pruned. The mirror must then equal a scan.

Observed: a cursor follows the partial gap, and it is that of a consumer without any key. So the next gap has neither purges nor a reset.
TEST_CONTROL=1 stops the relay after the first response has ended.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
KEYS = [f"orders/{index:05d}" for index in range(30000)]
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

    def read_feed(self, on_response=lambda: None):
        """Applies each line that a cursor follows, and discards the others."""
        with relay.open_response("GET", f"/v1/changes?gaps=true&prefix=orders/&since={self.cursor}") as response:
            require(response.status == 200, f"set-up: the feed returned {response.status}")
            on_response()
            pending_lines = []
            with contextlib.suppress(http.client.IncompleteRead):
                for line in map(json.loads, response):
                    if "cursor" in line:
                        for pending_line in pending_lines:
                            self.apply_line(pending_line)
                        pending_lines, self.cursor = [], line["cursor"]
                    elif "error" not in line:
                        pending_lines.append(line)
        log_message(f"the mirror has {len(self.records)} records at cursor {self.cursor}")


def wait_for_prune():
    """Waits until all blocks are pruned, so that no further prune adds a second gap during the next request."""
    merged_count = relay.get_status()["merged_blocks"]
    require(poll_until(lambda: relay.get_status()["pruned_blocks"] >= merged_count, 60) is not None, "set-up: the relay has not pruned")


def terminate_relay():
    time.sleep(1)
    relay.process.terminate()
    time.sleep(0.3)


relay, = start_relays(1, flags=["--retention-age", "4s", "--tombstone-retention", "2s"])
tablet = Node("tablet", peers=[relay])  # The relay prunes only blocks that a peer has.
wait_for_convergence([relay, tablet])
relay.call("POST", "/v1/import", "".join(json.dumps({"key": key, "value": "x" * 1000}) + "\n" for key in KEYS).encode())
wait_for_prune()
mirror = Mirror()
if IS_CONTROL:
    mirror.read_feed()
    terminate_relay()
else:
    mirror.read_feed(terminate_relay)
relay.process.wait()
relay.start()

for key in DELETED_KEYS:
    relay.delete(key)
require(poll_until(lambda: all("ETag" not in relay.send("GET", f"/v1/kv/{key}")[2] for key in DELETED_KEYS), 90) is not None, "set-up: no purge")
wait_for_prune()
mirror.read_feed()
expected_keys = {json.loads(line)["key"] for line in relay.send("GET", "/v1/kv?prefix=orders/")[1].splitlines()}
require(len(expected_keys) == len(KEYS) - len(DELETED_KEYS), f"set-up: the scan has {len(expected_keys)} keys")
mirrored_keys = {key for key, record in mirror.records.items() if not record.get("deleted")}
finish_check([] if mirrored_keys == expected_keys else
             [f"the mirror has {len(mirrored_keys)} keys and the scan {len(expected_keys)}; deleted keys in the mirror: {sorted(mirrored_keys - expected_keys)}"])
