#!/usr/bin/env python3
"""A new tablet joins at 2 Mbit/s, after an import of 100 large blocks and 3,000 small writes. At 75% of the join's duration, `progress` must be at
least 0.3, and `seconds_left` at most 5 times the remaining time, or -1 for unknown.
Observed: both follow the block count, so `progress` is about 0.02 and `seconds_left` about 600, with 5 s left. TEST_CONTROL=1 omits the small writes.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))
LINK_BYTES_PER_S, MIN_PROGRESS, MAX_ESTIMATE_RATIO = 250_000, 0.3, 5


relay, = start_relays(1)
rows = "".join(json.dumps({"key": f"orders/{index}", "value": os.urandom(250).hex()}) + "\n" for index in range(20000))
relay.call("POST", "/v1/import?batch_size=200", rows.encode())
if not IS_CONTROL:
    relay.import_chain({"key": f"eta/{index}", "value": "10:30"} for index in range(3000))
tablet = Node("tablet", peers=[Link(relay, LINK_BYTES_PER_S)])
start_time, samples = time.monotonic(), []
while (status := tablet.get_status())["state"] != "ready":
    samples.append((time.monotonic() - start_time, status["progress"], status["seconds_left"]))
    require(samples[-1][0] < 120, "set-up: the tablet has not joined after 120 s")
    time.sleep(0.25)
duration_s = time.monotonic() - start_time
require(duration_s > 10, f"set-up: the join took {duration_s:.1f} s, expected over 10 s")
elapsed_s, progress, seconds_left = min(samples, key=lambda sample: abs(sample[0] - 0.75 * duration_s))
description = f"at {elapsed_s:.0f} s of a join of {duration_s:.0f} s, progress is {progress} and seconds_left is {seconds_left}"
log_message(description)
is_correct = progress >= MIN_PROGRESS and seconds_left <= MAX_ESTIMATE_RATIO * (duration_s - elapsed_s)
finish_check([] if is_correct else [description])
