#!/usr/bin/env python3
"""Two concurrent puts of a document must give one of the two values and a conflict.

A device whose clock is 5 minutes ahead wrote the order; a CAR import stands for it. Two devices with correct clocks then replace it concurrently, 1 s apart.
Both versions get the superseded time plus 1 ms, and so one origin. TEST_CONTROL=1 gives the first device a correct clock.
Observed: the document mixes the members of both puts by greatest bytes, and reports no conflict.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))


def set_sync_mode(node, mode):
    node.call("PUT", "/v1/sync-mode", json.dumps({"mode": mode}).encode())
    time.sleep(0.3)


def get_document(node, key):
    """Returns (merged object or None, conflict count)."""
    status, content, headers = node.send("GET", f"/v1/documents/{key}")
    return json.loads(content) if status == 200 else None, int(headers.get("Dagkv-Conflicts", 0))


relay, = start_relays(1)
tablet = Node("tablet", peers=[relay])
nodes, key = [relay, tablet], "orders/1"
import_concurrent_writes(relay, [("other-tablet", key, b'{"technician":"nobody"}')], time_ms=int(time.time() * 1000) + (0 if IS_CONTROL else 300_000))
wait_for_convergence(nodes)
set_sync_mode(tablet, "off")
values = [{"technician": "zoe", "day": "2027-01-11", "canceled": True}, {"technician": "ana", "day": "2027-01-15"}]
tablet.put(key, json.dumps(values[0]))
time.sleep(1)
relay.put(key, json.dumps(values[1]))
set_sync_mode(tablet, "full")
wait_for_convergence(nodes)
document, conflict_count = get_document(relay, key)
finish_check([] if document in values and conflict_count == 1 else [f"the document is {document} with {conflict_count} conflicts, expected one of {values} with 1"])
