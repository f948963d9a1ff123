#!/usr/bin/env python3
"""Two offline tablets patch different leaves of one nested object, a checklist.
Both leaves must be visible, or a conflict must be counted.
TEST_CONTROL=1 keeps the leaves as top-level members.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from documents import *
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))


def nest_members(members):
    return members if IS_CONTROL else {"checklist": members}


relay, = start_relays(1)
tablets, key = [Node(f"tablet-{index}", peers=[relay]) for index in range(2)], "orders/1"
relay.put(key, json.dumps(nest_members({"valve": False, "seal": False})))
wait_for_convergence([relay, *tablets])
set_sync_mode(tablets, "off")
patch_document(tablets[0], key, nest_members({"valve": True}))
time.sleep(0.1)
patch_document(tablets[1], key, nest_members({"seal": True}))
set_sync_mode(tablets, "full")
wait_for_convergence([relay, *tablets])
document, conflict_count = read_document(relay, key)
is_correct = document == nest_members({"valve": True, "seal": True}) or conflict_count > 0
finish_check([] if is_correct else [f"a patched leaf is lost: the document is {json.dumps(document)}, with 0 conflicts"])
