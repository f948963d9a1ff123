#!/usr/bin/env python3
"""A watch on a tablet stops with its cursor saved. The tablet is offline while a watched key is deleted, and returns with a snapshot.
The relay then purges the tombstone, and the consumer resumes its watch, always from the last id that the node has sent.

Expected: the consumer gets the delete, or 410 cursor_expired, which tells it to scan again. The node never answers 400 to its own cursor.
TEST_CONTROL=1 keeps the tombstone."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from documents import set_sync_mode

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))


def read_watch(node, cursor):
    """Returns the HTTP status, the last id, and the data of the events up to the first delete or the end of the stream."""
    connection, events = http.client.HTTPConnection("127.0.0.1", node.api_port, timeout=10), []
    connection.request("GET", "/v1/watch?prefix=orders/", headers={"Authorization": f"Bearer {TOKEN}", "Last-Event-ID": cursor})
    with connection.getresponse() as response, contextlib.suppress(OSError, http.client.HTTPException):
        if response.status != 200:
            return response.status, cursor, [response.read().decode().strip()]
        for line in response:
            name, _, value = line.decode().strip().partition(": ")
            cursor = value if name == "id" else cursor
            events += [json.loads(value)] if name == "data" else []
            if events and events[-1].get("deleted"):
                break
    return 200, cursor, events


set_up()
relay = Node("relay", "relay", initialize=True, flags=["--snapshot-min-bytes", "100000"] + ["--tombstone-retention", "12s"] * (not IS_CONTROL))
tablet = Node("tablet", peers=[relay])
relay.put("orders/1", "open")
wait_for_convergence([relay, tablet])
with tablet.open_response("GET", "/v1/watch?prefix=orders/") as response:
    cursor = response.headers["Dagkv-Cursor"]
set_sync_mode([tablet], "off")
write_overwrites(relay, 4 << 20, key_count=2)
relay.delete("orders/1")
set_sync_mode([tablet], "full")
wait_for_convergence([relay, tablet])
require(tablet.get_counter("snapshots_installed") > 0, "set-up: the tablet has taken no snapshot")
if not IS_CONTROL:
    wait_until(lambda: tablet.send("GET", "/v1/versions/orders/1")[0] == 404, 60, "set-up: the purge of the tombstone")
for _ in range(5):
    status, cursor, events = read_watch(tablet, cursor)
    log_message(status, cursor, events)
    if status == 410 or status == 200 and any(event.get("deleted") for event in events):
        sys.exit(0)
sys.exit(f"observed HTTP {status} for the node's own cursor {cursor}, expected 410 or the delete")
