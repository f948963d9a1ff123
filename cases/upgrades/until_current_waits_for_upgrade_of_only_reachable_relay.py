#!/usr/bin/env python3
"""A tablet reaches one of two relays, which run the fourth release and are connected to each other.

Expected: `until-current` succeeds after a write that both relays have. TEST_CONTROL=1 upgrades the relays."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

relays = start_relays(2, binary=BINARY if os.environ.get("TEST_CONTROL") == "1" else build_release("2bb644c"))
tablet = Node("tablet", peers=relays[:1])
wait_for_convergence([*relays, tablet])
tablet.put("orders/1", "completed")
wait_for_convergence([*relays, tablet])
status, content, _ = tablet.send("GET", "/v1/until-current?timeout=10s")
require(status == 200, f"FAULT: until-current answers {status}, expected 200: {content.decode().strip()}")
