#!/usr/bin/env python3
"""An offline completion of an order loses to a later delete, and "dagkv conflicts" lists the key. An export omits that edit, so it must warn.

TEST_CONTROL=1 lets the completion lose to a put.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from documents import patch_document, set_sync_mode

KEY = "orders/1"

relay, = start_relays(1)
tablet = Node("tablet", peers=[relay])
relay.put(KEY, '{"status":"open"}')
wait_for_convergence([relay, tablet])
set_sync_mode([tablet], "off")
patch_document(tablet, KEY, {"status": "completed"})
time.sleep(0.05)
if os.environ.get("TEST_CONTROL") == "1":
    relay.put(KEY, '{"status":"cancelled"}')
else:
    relay.delete(KEY)
set_sync_mode([tablet], "full")
wait_for_convergence([relay, tablet])
require(KEY in run_cli("conflicts", "--data", relay.data_directory), "set-up: the key has no conflict")

result = subprocess.run([BINARY, "export", "--data", relay.data_directory], env=ENVIRONMENT, capture_output=True, text=True, timeout=60)
finish_check([] if "conflict" in result.stderr else [f"the export omits the conflicting edit and printed {result.stderr!r} on standard error, expected a warning"])
