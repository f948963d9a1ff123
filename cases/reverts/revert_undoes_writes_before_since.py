#!/usr/bin/env python3
"""`dagkv revert --since TIME` must keep the writes that its author, whose clock is correct, made before TIME.

A tablet whose clock is one year ahead once wrote 20 schedules; a CAR import stands for it. A dispatcher with a correct clock then edited them.
Later the dispatcher's device writes one faulty value, and the operator reverts that device from just before the faulty write.
Expected: only the faulty write is undone. TEST_CONTROL=1 gives the first tablet a correct clock.
Observed: the revert also undoes the 20 earlier edits, although the change feed dates their blocks before TIME, and exits with 0.
"""
import datetime, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

CLOCK_OFFSET_MS = 0 if os.environ.get("TEST_CONTROL") else 365 * 24 * 3600 * 1000
flags = ["--mdns=false"]
relay, = start_relays(1, flags=flags)
dispatcher = Node("dispatcher", peers=[relay], flags=flags)
nodes, keys = [relay, dispatcher], [f"orders/{index}/schedule" for index in range(20)]
relay.put("orders/99/schedule", "carol")
import_concurrent_writes(relay, [("other-tablet", key, b"unassigned") for key in keys], time_ms=int(time.time() * 1000) + CLOCK_OFFSET_MS)
wait_for_convergence(nodes)
for key in keys:
    dispatcher.put(key, "alice")
time.sleep(3)
since = datetime.datetime.now(datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")
time.sleep(1)
dispatcher.put("orders/99/schedule", "faulty")
wait_for_convergence(nodes)

blocks = [json.loads(line) for line in relay.send("GET", "/v1/changes")[1].splitlines()]
later_block_count = sum(block.get("author") == "dispatcher" and block["time"][:19] >= since[:19] for block in blocks)
require(later_block_count == 1, f"set-up: the feed has {later_block_count} blocks of the dispatcher since {since}, expected 1")
print(run_cli("revert", "--data", relay.data_directory, "--author", "dispatcher", "--since", since), end="")
wait_for_convergence(nodes)
failures = []
if (value := dispatcher.get("orders/99/schedule")[1]) != "carol":
    failures.append(f"orders/99/schedule is {value!r} after the revert, expected 'carol'")
if undone_keys := [key for key in keys if dispatcher.get(key)[1] != "alice"]:
    failures.append(f"revert --since {since} undid {len(undone_keys)} of {len(keys)} writes from before that time: "
                    f"{undone_keys[0]} is {dispatcher.get(undone_keys[0])[1]!r}, expected 'alice'")
finish_check(failures)
