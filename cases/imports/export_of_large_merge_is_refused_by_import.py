#!/usr/bin/env python3
"""Two devices concurrently patch different members of one document, whose merge exceeds 1 MiB and is readable. The output of a scan is valid input,
so the export of the node must import into another dataset, or the export must fail or warn.

TEST_CONTROL=1 uses smaller members.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from documents import patch_document, set_sync_mode

MEMBER_BYTES = 400000 if os.environ.get("TEST_CONTROL") == "1" else 600000

relay, = start_relays(1)
tablet = Node("tablet", peers=[relay])
wait_for_convergence([relay, tablet])
set_sync_mode([tablet], "off")
patch_document(tablet, "orders/1", {"report": "r" * MEMBER_BYTES})
patch_document(relay, "orders/1", {"manual": "m" * MEMBER_BYTES})
relay.put("orders/2", "open")
set_sync_mode([tablet], "full")
wait_for_convergence([relay, tablet])

path, target = f"{WORK_DIRECTORY}/export.jsonl", Node("other-dataset", "relay", initialize=True)
exported = subprocess.run([BINARY, "export", "--data", relay.data_directory, path], env=ENVIRONMENT, capture_output=True, text=True, timeout=60)
imported = subprocess.run([BINARY, "import", "--data", target.data_directory, path], env=ENVIRONMENT, capture_output=True, text=True, timeout=60)
is_correct = exported.returncode != 0 or exported.stderr or imported.returncode == 0 and target.get("orders/1") == relay.get("orders/1")
finish_check([] if is_correct else [f"the export succeeded without a warning, and its import gave {imported.stderr.strip()!r}, expected both keys to be imported"])
