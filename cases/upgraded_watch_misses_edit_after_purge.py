#!/usr/bin/env python3
"""A watch of a relay of release 10de175 reports a tombstone, which is then purged. The relay is upgraded, the watch resumes with its cursor, and
an older offline edit of that key arrives. The watch must get 410, and must not report the older version, which a mirror would ignore.

TEST_CONTROL=1 runs the present release from the start.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "lib"))
from faults import *

KEY, PATH = "orders/1", "/v1/watch?prefix=orders/"


def read_events(cursor: str, last_key: str) -> tuple[list[dict], str | None]:
    """Returns the events up to last_key and the cursor after them, which is None after a 410."""
    events = []
    while (response := relay.open_response("GET", f"{PATH}&cursor={cursor}")).status == 200:
        with response, contextlib.suppress(http.client.HTTPException):
            for line in response:
                if line.startswith(b"id:"):
                    cursor = line[3:].decode().strip()
                elif line.startswith(b"data:") and "key" in (event := json.loads(line[5:])):
                    events.append(event)
                    if event["key"] == last_key:
                        return events, cursor
    require(response.status == 410, f"set-up: the watch returned {response.status}")
    return events, None


set_up()
binary = BINARY if os.environ.get("TEST_CONTROL") == "1" else build_release("10de175")
relay = Node("relay", "relay", initialize=True, binary=binary, flags=["--tombstone-retention", "2s"])
technician = Node("technician", peers=[relay], binary=binary)
with relay.open_response("GET", PATH) as stream:
    start_cursor = stream.headers["Dagkv-Cursor"]
relay.put(KEY, "open")
wait_for_convergence([relay, technician])
technician.call("PUT", "/v1/sync-mode", b'{"mode":"off"}')
time.sleep(0.3)
technician.put(KEY, "report")
time.sleep(0.05)
relay.delete(KEY)
wait_until(lambda: "ETag" not in relay.send("GET", f"/v1/kv/{KEY}")[2], 90, "set-up: the purge")
relay.put("orders/2", "open")
earlier_events, saved_cursor = read_events(start_cursor, "orders/2")
require(saved_cursor and any(event.get("deleted") for event in earlier_events), "set-up: the watch did not report the delete")

stop_node(relay)
relay.binary = BINARY
relay.start()
technician.call("PUT", "/v1/sync-mode", b'{"mode":"full"}')
wait_for_convergence([relay, technician])
relay.put("orders/3", "open")
later_events, _ = read_events(saved_cursor, "orders/3")
versions = [event["version"] for event in earlier_events + later_events if event["key"] == KEY]
finish_check([] if versions == sorted(versions) else [f"the watch reported {versions}, so a mirror has {KEY} deleted, and the store has {relay.get(KEY)[1]!r}"])
