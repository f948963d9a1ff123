#!/usr/bin/env python3
"""A tablet with --retention-age is offline, and has two concurrent patches of a document. The office deletes the document, and the relay purges it.
Nobody writes on the tablet. Expected: the key stays deleted when the tablet returns. TEST_CONTROL=1 omits the retention age.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from documents import *
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
KEY = "orders/1"
# A tablet saves a merge in its second pass, and this age has one pass per second.
RETENTION_FLAGS, PASS_TIMEOUT_S = ["--retention-age", "16s"], 5

relay, = start_relays(1, flags=["--tombstone-retention", "2s"])
tablet = Node("tablet", peers=[relay])
create_concurrent_patches(relay, tablet, [KEY])
restart_with_flags(tablet, ["--sync-mode", "off"] + ([] if IS_CONTROL else RETENTION_FLAGS))
witness = Node("witness", peers=[relay])
relay.delete(KEY)
wait_until(lambda: relay.send("GET", f"/v1/versions/{KEY}")[0] == 404, 60, "set-up: the purge")
poll_until(lambda: len(list_versions(tablet, KEY)) == 1, PASS_TIMEOUT_S, 0.1)
set_sync_mode([tablet], "full")
wait_for_convergence([relay, tablet, witness])
status, value = relay.get(KEY)
finish_check([] if status == 404 else [f"the deleted key has the value {value}, expected none"])
