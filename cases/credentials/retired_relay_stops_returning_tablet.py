#!/usr/bin/env python3
"""A relay purges a key, fails, and is revoked. A tablet that was offline then returns at a site without an uplink, whose gateway has that purge only as state.

Expected: it gets the gateway's state. TEST_CONTROL=1 does not revoke the relay."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from retired_relay import *

gateway, returning = start_isolated_site()
returning.peers = [gateway.port]
returning.start()
poll_until(lambda: has_converged([gateway, returning]) or "takes such a purge only from a relay" in read_log(returning), 60)
require(has_converged([gateway, returning]), f"FAULT: the returning tablet lacks the gateway's state: {describe_node(returning)}")
require_equal_state([gateway, returning])
