#!/usr/bin/env python3
"""A relay purges a key, fails, and is revoked. A new tablet then joins at a site without an uplink, whose gateway has that purge only as state.

Expected: it becomes ready with the gateway's state. TEST_CONTROL=1 does not revoke the relay."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from retired_relay import *

gateway, _ = start_isolated_site()
joining = Node("joining", peers=[gateway])
require(poll_until(lambda: has_converged([gateway, joining]), 60), f"FAULT: the new tablet lacks the gateway's state: {describe_node(joining)}")
require_equal_state([gateway, joining])
