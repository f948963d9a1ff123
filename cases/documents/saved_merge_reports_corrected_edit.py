#!/usr/bin/env python3
"""A relay with --retention-age has saved the merge of an earlier merge and a tablet's patch. The tablet, which is offline by then, corrects its own edit.
Expected: the correction replaces the edit without a conflict. TEST_CONTROL=1 omits the retention age.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from documents import *
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
KEY = "orders/1"

relay, = start_relays(1)
tablet = Node("tablet", peers=[relay])
create_concurrent_patches(relay, tablet, [KEY])
set_sync_mode([tablet], "off")
if not IS_CONTROL:
    restart_with_flags(relay, ["--retention-age", "32s"])
    wait_for_saved_merges(relay, [KEY])
    restart_with_flags(relay, [])
patch_document(tablet, KEY, {"note": "misspelled"})
set_sync_mode([tablet], "full")
wait_for_convergence([relay, tablet])
set_sync_mode([tablet], "off")
if not IS_CONTROL:
    restart_with_flags(relay, ["--retention-age", "32s"])
    wait_for_saved_merges(relay, [KEY])
patch_document(tablet, KEY, {"note": "corrected"})
set_sync_mode([tablet], "full")
wait_for_convergence([relay, tablet])
document, conflict_count = read_document(relay, KEY)
is_expected = document["note"] == "corrected" and conflict_count == 0
finish_check([] if is_expected else [f"the document is {document} with {conflict_count} conflicts, expected the corrected note with none"])
