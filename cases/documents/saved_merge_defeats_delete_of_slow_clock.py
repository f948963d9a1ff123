#!/usr/bin/env python3
"""An offline tablet, whose clock is an hour behind, deletes documents whose concurrent patches it has seen. A relay with --retention-age saves
their merges meanwhile. Each has the time of its delete, so their hashes decide.
Expected: every key stays deleted. TEST_CONTROL=1 omits the retention age.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from clocks import create_clock_launcher
from documents import *
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
KEYS = [f"orders/{index}" for index in range(24)]

relay, = start_relays(1)
tablet, slow_tablet = Node("tablet", peers=[relay]), Node("slow-tablet", peers=[relay], binary=create_clock_launcher(-3600))
create_concurrent_patches(relay, tablet, KEYS)
wait_for_convergence([relay, tablet, slow_tablet])
set_sync_mode([slow_tablet], "off")
if not IS_CONTROL:
    restart_with_flags(relay, ["--retention-age", "32s"])
    poll_until(lambda: all(len(list_versions(relay, key)) == 1 for key in KEYS), 20, 0.1)
for key in KEYS:
    slow_tablet.delete(key)
set_sync_mode([slow_tablet], "full")
wait_for_convergence([relay, slow_tablet])
present_count = sum(relay.get(key)[0] == 200 for key in KEYS)
finish_check([f"{present_count} of {len(KEYS)} deleted keys have a value, expected none"] if present_count else [])
