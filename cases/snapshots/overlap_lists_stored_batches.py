#!/usr/bin/env python3
"""A tablet has four batches of 10,000 keys of one writer. While it is offline, that writer puts two small values, and the relay prunes its log.
The tablet returns over a link of 10 kB/s, and must converge within 60 s without a list of the keys that it has. TEST_CONTROL=1 adds four small writes after the batches.
"""
import os, sys, uuid
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

relay, = start_relays(1, flags=["--retention-age", "2s"])
office = Node("office", peers=[relay])
link = Link(relay)
tablet = Node("tablet", peers=[link])
wait_for_convergence([relay, office, tablet])
for _ in range(4):
    office.call("POST", "/v1/batch", json.dumps({"operations": [{"key": f"order/{uuid.uuid4()}", "value": "open"} for _ in range(10000)]}).encode())
if os.environ.get("TEST_CONTROL"):
    for index in range(4):
        office.put(f"note/{index}", "1")
wait_for_convergence([relay, office, tablet])
link.set_enabled(False)
office.put("later/0", "1")
office.put("later/1", "1")
wait_for_convergence([relay, office])
wait_until(lambda: (status := relay.get_status())["pruned_blocks"] == status["merged_blocks"], 60, "set-up: the relay prunes its log")
link.rate, link.byte_count = 10_000, 0
link.set_enabled(True)
tablet.call("POST", "/v1/network-changed")
elapsed_s = poll_until(lambda: has_converged([relay, tablet]), 120)
log_message("convergence:", elapsed_s, "bytes:", link.byte_count, describe_node(tablet))
is_correct = elapsed_s is not None and elapsed_s <= 60 and link.byte_count <= 100_000
finish_check([] if is_correct else [f"two small writes took {'over 120' if elapsed_s is None else round(elapsed_s)} s and {link.byte_count} bytes"])
