#!/usr/bin/env python3
"""A device whose clock is 0.4 s ahead updates a document five times a second; CAR imports stand for it. A batch that patches this document
and puts another key must be saved, after a wait for the clock of at most 0.5 s.

TEST_CONTROL=1 gives that device a correct clock.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

CLOCK_OFFSET_MS = 0 if os.environ.get("TEST_CONTROL") == "1" else 400
KEY, WRITE_INTERVAL_S, MAX_DURATION_S = "vehicles/1", 0.2, 5

relay, = start_relays(1)
is_finished = threading.Event()


def write_positions() -> None:
    for index in itertools.count():
        start_time = time.monotonic()
        import_concurrent_writes(relay, [("vehicle", KEY, json.dumps({"position": index}).encode())], time_ms=int(time.time() * 1000) + CLOCK_OFFSET_MS)
        if is_finished.wait(max(0, start_time + WRITE_INTERVAL_S - time.monotonic())):
            return


writer = threading.Thread(target=write_positions, daemon=True)
writer.start()
time.sleep(1)
failures = []
for attempt in range(2):
    body = json.dumps({"operations": [{"key": KEY, "patch": {"order": attempt}}, {"key": f"orders/{attempt}", "value": "assigned"}]}).encode()
    start_time = time.monotonic()
    status, content, _ = relay.send("POST", "/v1/batch", body)
    duration_s = time.monotonic() - start_time
    log_message(f"batch {attempt}: {status} after {duration_s:.2f} s")
    if status != 200 or duration_s > MAX_DURATION_S:
        failures.append(f"the batch got {status} after {duration_s:.1f} s, expected 200 within {MAX_DURATION_S} s: {content[:130]!r}")
require(writer.is_alive(), "set-up: the device's writes failed")
is_finished.set()
writer.join()
finish_check(failures)
