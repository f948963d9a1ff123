#!/usr/bin/env python3
"""A tablet and a relay patch different members of a document concurrently.
A client reads GET /v1/kv/KEY, and puts that value back with If-Match.
Both patches must survive, or the put must fail.
TEST_CONTROL=1 syncs between the two patches.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from documents import *
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))


def put_if_match(node, key, value, etag):
    """Returns the HTTP status."""
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", node.api_port, timeout=30)) as connection:
        connection.request("PUT", f"/v1/kv/{key}", value, {"Authorization": f"Bearer {TOKEN}", "If-Match": etag})
        return connection.getresponse().status


relay, = start_relays(1)
tablet, key = Node("tablet", peers=[relay]), "orders/1"
relay.put(key, json.dumps({"status": "assigned", "priority": "low"}))
wait_for_convergence([relay, tablet])
set_sync_mode([tablet], "full" if IS_CONTROL else "off")
patch_document(tablet, key, {"status": "completed"})
if IS_CONTROL:
    wait_for_convergence([relay, tablet])
time.sleep(0.1)
patch_document(relay, key, {"priority": "urgent"})
set_sync_mode([tablet], "full")
wait_for_convergence([relay, tablet])
expected_document = {"status": "completed", "priority": "urgent"}
require(relay.call("GET", f"/v1/documents/{key}") == expected_document, "set-up: the two patches have not merged")
read_status, value, headers = relay.send("GET", f"/v1/kv/{key}")
require(read_status == 200, f"set-up: the read returned {read_status}")
put_status = put_if_match(relay, key, value, headers["ETag"])
# A failed put writes nothing, so both correct outcomes leave expected_document.
document = relay.call("GET", f"/v1/documents/{key}")
finish_check([] if document == expected_document else [f"the put returned {put_status}, and the document is {json.dumps(document)}, expected {json.dumps(expected_document)}"])
