#!/usr/bin/env python3
"""An office imports a wrong spreadsheet, and a tablet takes it offline. The import is reverted, and a corrected file is imported.
The tablet completes the order, and returns.

Expected: the corrected row with the completion, since no offline patch brings a reverted write back (changes.md). TEST_CONTROL=1 omits the corrected import.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from documents import *
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"

relay, = start_relays(1)
office, tablet = Node("office", peers=[relay]), Node("tablet", peers=[relay])
import_technician(relay, "ana")
wait_for_convergence([relay, office, tablet])
import_technician(office, "nobody")
wait_for_convergence([relay, office, tablet])
set_sync_mode([tablet], "off")
run_cli("revert", "--data", relay.data_directory, "--author", office.name, "--since", "1h")
if not IS_CONTROL:
    import_technician(relay, "ben")
wait_for_later_clock(relay, "orders/1")
patch_document(tablet, "orders/1", {"status": "completed"})
set_sync_mode([tablet], "full")
wait_for_convergence([relay, tablet])
actual, expected = read_document(relay, "orders/1"), ({"id": "1", "technician": "ana" if IS_CONTROL else "ben", "status": "completed"}, 0)
finish_check([] if actual == expected else [f"the order and its conflict count are {actual}, expected {expected}"])
