#!/usr/bin/env python3
"""Two devices patch different members of an order concurrently, and both set its status. An operator saves "export", and as its warning advises,
"export --conflicts", whose winners come last so that an import keeps each value. Both files are imported into a new fleet.

Expected: the order has the same value there. A refusal of the second import also passes.
TEST_CONTROL=1 patches the order once more before the export, which leaves one live version with the same conflict.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from documents import *
from faults import *

KEY = "orders/1"

relay, = start_relays(1)
tablet, destination = Node("tablet", peers=[relay]), Node("destination", "relay", initialize=True)
relay.put(KEY, json.dumps({"status": "open"}))
wait_for_convergence([relay, tablet])
set_sync_mode([tablet], "off")
patch_document(tablet, KEY, {"status": "on site", "notes": "fan replaced"})
patch_document(relay, KEY, {"status": "assigned", "priority": "urgent"})
set_sync_mode([tablet], "full")
wait_for_convergence([relay, tablet])
if os.environ.get("TEST_CONTROL") == "1":
    patch_document(relay, KEY, {"depot": "north"})
expected, conflict_count = read_document(relay, KEY)
require(conflict_count == 1, f"set-up: the order has {conflict_count} conflicts, expected 1")

for flags in ([], ["--conflicts"]):
    lines = run_cli("export", "--data", relay.data_directory, *flags)
    subprocess.run([BINARY, "import", "--data", destination.data_directory], env=ENVIRONMENT, input=lines, text=True)
observed, conflict_count = read_document(destination, KEY)
finish_check([] if observed == expected else [f"the imported order is {observed} with {conflict_count} conflicts, expected {expected}"])
