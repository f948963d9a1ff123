#!/usr/bin/env python3
"""A relay with --retention-age saves the merge of a document's concurrent patches between the start of an import and its patch line for that key.
Expected: the line leaves no conflict, since nobody has edited the document meanwhile. TEST_CONTROL=1 has no saved merge.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from documents import *
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
KEY = "orders/1"

relay, = start_relays(1, flags=[] if IS_CONTROL else ["--retention-age", "64s"])
tablet = Node("tablet", peers=[relay])
for _ in range(10):
    create_concurrent_patches(relay, tablet, [KEY])
    time.sleep(0.1)  # The merge must be dated before the ticket.
    ticket = urllib.parse.quote(relay.call("GET", "/v1/ticket")["ticket"])
    if len(list_versions(relay, KEY)) == 2:
        break
else:
    sys.exit("set-up: each merge was saved before its ticket")
if not IS_CONTROL:
    poll_until(lambda: len(list_versions(relay, KEY)) == 1, 20, 0.1)
relay.call("POST", f"/v1/import?ticket={ticket}&grace_period=0s", json.dumps({"key": KEY, "patch": {"phone": "557"}}).encode() + b"\n")
conflict_count = read_document(relay, KEY)[1]
finish_check([f"the imported document has {conflict_count} conflicts, expected 0"] if conflict_count else [])
