#!/usr/bin/env python3
"""Two forms are saved with "previous" after somebody else has changed the same member.

1. The saved status "completed" has rank 3, and an import has meanwhile set the same text without a rank. An offline "on site" has rank 2.
   Expected: "completed" wins, since it has the highest rank.
2. The saved technician equals a conflict from long ago, which a later patch has overridden.
   Expected: the saved technician wins, since it is the latest edit.

TEST_CONTROL=1 gives the import and the old conflict other texts.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from documents import *
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"


def save_form(node, key, previous, value, **fields):
    time.sleep(0.01)  # Edits are dated in milliseconds.
    node.call("POST", "/v1/batch", json.dumps({"operations": [{"key": key, "previous": previous, "value": json.dumps(value), **fields}]}).encode())


def check_document(key, expected):
    document = relay.call("GET", f"/v1/documents/{key}?conflicts=true")
    return [] if document["value"] == expected else [f"{key} is {document['value']}, expected {expected}; its conflicts are {document['conflicts']}"]


relay, = start_relays(1)
technician, dispatcher = (Node(name, peers=[relay]) for name in ("technician", "dispatcher"))
nodes = [relay, technician, dispatcher]

relay.put("orders/1", json.dumps({"status": "assigned"}))
wait_for_convergence(nodes)
set_sync_mode([dispatcher], "off")
patch_document(dispatcher, "orders/1", {"status": "on site"}, status_rank=2)
row = {"key": "orders/1", "previous": {"status": "assigned"}, "value": json.dumps({"status": "closed" if IS_CONTROL else "completed"})}
relay.call("POST", "/v1/import", json.dumps(row).encode())
wait_for_convergence([relay, technician])
save_form(technician, "orders/1", {"status": "assigned"}, {"status": "completed"}, ranks={"status": 3})
set_sync_mode([dispatcher], "full")
wait_for_convergence(nodes)
failures = check_document("orders/1", {"status": "completed"})

relay.put("orders/2", json.dumps({"technician": "ana"}))
patch_document(relay, "orders/2", {"technician": "frank" if IS_CONTROL else "carl"})
save_form(relay, "orders/2", {"technician": "ana"}, {"technician": "bob"})
save_form(relay, "orders/2", {"technician": "bob"}, {"technician": "dave"})
patch_document(relay, "orders/2", {"technician": "erin"})
save_form(relay, "orders/2", {"technician": "dave"}, {"technician": "carl"})
finish_check(failures + check_document("orders/2", {"technician": "carl"}))
