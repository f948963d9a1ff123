#!/usr/bin/env python3
"""An offline technician patches an order. The dispatcher then replaces it with a put, and reads it through /v1/documents, with its ETag.
The patch arrives and loses to the put, so it is a conflict and the document has another ETag. The dispatcher saves the order with If-Match.

Expected: the put with the outdated ETag gets 412, so the technician's edit is not dropped unseen, and the put with the current ETag succeeds.
TEST_CONTROL=1 lets the dispatcher patch the order instead of replacing it."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from documents import patch_document, set_sync_mode

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))
KEYS = ["orders/1", "orders/2"]


def read_etag(node, key):
    return node.send("GET", f"/v1/documents/{key}")[2]["ETag"]


def put_if_match(node, key, etag):
    connection = http.client.HTTPConnection("127.0.0.1", node.api_port, timeout=30)
    connection.request("PUT", f"/v1/kv/{key}", b'{"status":"canceled"}', {"Authorization": f"Bearer {TOKEN}", "If-Match": etag})
    return connection.getresponse().status


set_up()
relay = Node("relay", "relay", initialize=True)
tablet = Node("tablet", peers=[relay])
for key in KEYS:
    relay.put(key, '{"status":"open"}')
wait_for_convergence([relay, tablet])
set_sync_mode([tablet], "off")
for key in KEYS:
    patch_document(tablet, key, {"status": "completed"})
time.sleep(0.01)  # The dispatcher's versions must be dated later.
for key in KEYS:
    patch_document(relay, key, {"priority": "urgent"}) if IS_CONTROL else relay.put(key, '{"status":"open","priority":"urgent"}')
outdated_etag = read_etag(relay, KEYS[0])
set_sync_mode([tablet], "full")
wait_for_convergence([relay, tablet])
require(read_etag(relay, KEYS[0]) != outdated_etag, "set-up: the late patch has not changed the ETag")
statuses = put_if_match(relay, KEYS[0], outdated_etag), put_if_match(relay, KEYS[1], read_etag(relay, KEYS[1]))
log_message(KEYS[0], relay.call("GET", f"/v1/documents/{KEYS[0]}?conflicts=true"))
require(statuses == (412, 200), f"observed HTTP {statuses[0]} for the outdated ETag and {statuses[1]} for the current one, expected 412 and 200")
