#!/usr/bin/env python3
"""Two connected tablets without a relay must exchange their writes, or at least must not report 'current'."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
relays = start_relays(2)
stale = Node("stale", peers=relays)
wait_for_convergence([*relays, stale])
stop_node(stale)
write_overwrites(relays[0], 24 << 20)
fresh = Node("fresh", peers=relays)
wait_for_convergence([*relays, fresh])
for relay in relays:
    relay.kill()
stale.peers.append(fresh.port)
stale.start()
empty = Node("empty", peers=[fresh])
stale.put("from-stale", "1"), fresh.put("from-fresh", "1")
elapsed_s = poll_until(lambda: fresh.get("from-stale")[0] == stale.get("from-fresh")[0] == 200, 70)
for node in (fresh, stale, empty):
    log_message(node.get("from-stale")[0], node.get("from-fresh")[0], describe_node(node))
finish_check([] if elapsed_s is not None else ["no write crossed in either direction; fresh reports " + fresh.get_status()["health"]["code"]])
