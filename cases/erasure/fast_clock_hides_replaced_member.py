#!/usr/bin/env python3
"""The office replaces a phone number, while an offline tablet, whose clock is an hour ahead, patches the status. Its patch keeps the number.
Expected: the relay, which has --retention-age, reports erasure_overdue once it has kept the number for that age. TEST_CONTROL=1 has a correct clock.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from clocks import create_clock_launcher
from documents import *
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
KEY, RETENTION_AGE_S, REPORT_TIMEOUT_S = "orders/1", 2, 15

relay, = start_relays(1, flags=["--retention-age", f"{RETENTION_AGE_S}s"])
tablet = Node("tablet", peers=[relay], binary=BINARY if IS_CONTROL else create_clock_launcher(3600))
create_concurrent_patches(relay, tablet, [KEY])
is_handled = poll_until(lambda: relay.get_status()["erasure_overdue"] or len(list_versions(relay, KEY)) == 1, REPORT_TIMEOUT_S) is not None
finish_check([] if is_handled else [f"the relay keeps the replaced member for {REPORT_TIMEOUT_S} s without erasure_overdue, expected it after {RETENTION_AGE_S} s"])
