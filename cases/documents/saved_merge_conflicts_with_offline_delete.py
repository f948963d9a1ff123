#!/usr/bin/env python3
"""An offline tablet deletes a document whose concurrent patches it has both seen. A relay with --retention-age saves their merge meanwhile.
Expected: the delete leaves no conflict, since nobody has edited the document. TEST_CONTROL=1 omits the retention age.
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
    poll_until(lambda: len(list_versions(relay, KEY)) == 1, 20, 0.1)
tablet.delete(KEY)
set_sync_mode([tablet], "full")
wait_for_convergence([relay, tablet])
authors = [version["author"] for version in list_versions(relay, KEY) if not version["deleted"]]
finish_check([f"the deleted key keeps a live value of {author}, expected none" for author in authors])
