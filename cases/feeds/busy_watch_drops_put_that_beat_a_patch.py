#!/usr/bin/env python3
"""A watch must report a new winner, also if its event has to wait for the budget of responses.

An offline tablet patches an order, and the office then replaces that order with a put of 6 kB. The tablet returns while other clients download large
values from it slowly. Its HTTP watch must report the put. TEST_CONTROL=1 leaves the offline patch out.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from documents import patch_document, set_sync_mode
from faults import *

DOWNLOAD_COUNT = 24
mirror = {}


def run_watcher(response) -> None:
    with contextlib.suppress(OSError, http.client.HTTPException):
        for line in response:
            if line.startswith(b"data: "):
                event = json.loads(line[6:])
                mirror[event["key"]] = event["value"]


relay, = start_relays(1)
tablet = Node("tablet", peers=[relay])
relay.put("orders/1", json.dumps({"status": "open"}))
relay.call("PUT", "/v1/kv/manual", os.urandom(1 << 20))
wait_for_convergence([relay, tablet])
threading.Thread(target=run_watcher, args=(tablet.open_response("GET", "/v1/watch?prefix=orders/"),), daemon=True).start()

set_sync_mode([tablet], "off")
if not os.environ.get("TEST_CONTROL"):
    patch_document(tablet, "orders/1", {"status": "started"})
    wait_until(lambda: "started" in mirror.get("orders/1", ""), 10, "set-up: the event of the patch")
replacement = json.dumps({"status": "canceled", "notes": "x" * 6000})
relay.put("orders/1", replacement)
relay.put("orders/2", "last")

downloads = [open_unread_request(tablet, "/v1/kv/manual") for _ in range(DOWNLOAD_COUNT)]
set_sync_mode([tablet], "full")
wait_until(lambda: "orders/2" in mirror, 60, "set-up: the event of the write after the put")
for download in downloads:
    download.close()
require(tablet.get("orders/1")[1] == replacement, "set-up: the put is not the winner")
if poll_until(lambda: mirror.get("orders/1") == replacement, 5) is None:
    finish_check([f"the watch has passed the put of orders/1 without an event: it shows {mirror.get('orders/1', '')[:40]}, and a get returns {replacement[:40]}"])
