#!/usr/bin/env python3
"""A device whose clock is a year ahead has patched a member once.
Two tablets with correct clocks then patch it offline, 1 s apart.
The later patch must win, or count as a conflict.
TEST_CONTROL=1 dates it now.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from documents import *
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))

relay, = start_relays(1)
tablets, key = [Node(f"tablet-{index}", peers=[relay]) for index in range(2)], "orders/1"
stamp_ms = int(time.time() * 1000) + (0 if IS_CONTROL else 365 * 86400000)
relay.put(key, json.dumps({"priority": "normal", "_dagkv": {"origin": 0, "times": {"priority": stamp_ms}}}))
wait_for_convergence([relay, *tablets])
set_sync_mode(tablets, "off")
patch_document(tablets[0], key, {"priority": "low"})
time.sleep(1)
patch_document(tablets[1], key, {"priority": "high"})
set_sync_mode(tablets, "full")
wait_for_convergence([relay, *tablets])
_, content, headers = relay.send("GET", f"/v1/documents/{key}")
is_correct = json.loads(content) == {"priority": "high"} or headers["Dagkv-Conflicts"] != "0"
finish_check([] if is_correct else [f"the later patch is hidden: the document is {content.decode()}, with 0 conflicts"])
