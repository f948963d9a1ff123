#!/usr/bin/env python3
"""GET ?after=CID must succeed offline for a block that a snapshot has merged, including the tablet's own write."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
relays = start_relays(2)
links = [Link(relay) for relay in relays]
tablet = Node("tablet", peers=links)
wait_for_convergence([*relays, tablet])
own_block = tablet.call("PUT", "/v1/kv/own?wait=relay", b"1")["block"]
for link in links:
    link.set_enabled(False)
other_block = relays[0].put("other", "1")["block"]
write_overwrites(relays[0], 24 << 20)
for link in links:
    link.set_enabled(True)
wait_for_convergence([*relays, tablet])
for link in links:
    link.set_enabled(False)
time.sleep(1)
statuses = {key: (tablet.get(key)[0], tablet.send("GET", f"/v1/kv/{key}?after={block}&timeout=3")[:2]) for key, block in (("own", own_block), ("other", other_block))}
log_message(statuses, describe_node(tablet))
finish_check([f"?after= for key {key} returned {result[1]}, expected 200" for key, result in statuses.items() if result[1][0] != 200])
