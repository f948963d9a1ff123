#!/usr/bin/env python3
"""A few watches must not make each other a thousand times as slow.

The office imports 10,000 orders under each of twelve prefixes, in one batch for each, and a tablet receives them.
An app then resumes twelve watches there, one for each prefix, from a cursor before the import. It reads all that it gets.
Expected: it gets the 120,000 events before the tablet has used 20 s of CPU time.
TEST_CONTROL=1 resumes each watch once the previous one has its events.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))
WATCH_COUNT, ORDER_COUNT, MAX_CPU_S = 12, 10_000, 20

relay, = start_relays(1)
tablet = Node("tablet", peers=[relay], memory_limit_bytes=TABLET_MEMORY_BYTES)
wait_for_convergence([relay, tablet])
with tablet.open_response("GET", "/v1/watch") as first_response:
    cursor = urllib.parse.quote(first_response.headers["Dagkv-Cursor"])
prefixes = [f"team-{index}/" for index in range(WATCH_COUNT)]
for prefix in prefixes:
    orders = ({"key": f"{prefix}{number:05d}", "value": json.dumps({"notes": os.urandom(180).hex()})} for number in range(ORDER_COUNT))
    relay.call("POST", f"/v1/import?batch_size={ORDER_COUNT}", "".join(json.dumps(order) + "\n" for order in orders).encode())
wait_for_convergence([relay, tablet])
event_counts, start_cpu_s = [0] * WATCH_COUNT, tablet.get_cpu_seconds()


def count_events(index):
    with contextlib.suppress(OSError, http.client.HTTPException):
        for line in tablet.open_response("GET", f"/v1/watch?prefix={prefixes[index]}&cursor={cursor}"):
            event_counts[index] += line.startswith(b"data:")


for index in range(WATCH_COUNT):
    threading.Thread(target=count_events, args=(index,), daemon=True).start()
    if IS_CONTROL:
        poll_until(lambda: event_counts[index] == ORDER_COUNT, 30)
expected_count = WATCH_COUNT * ORDER_COUNT
poll_until(lambda: sum(event_counts) >= expected_count or tablet.get_cpu_seconds() - start_cpu_s > MAX_CPU_S, 180)
summary = (f"the watches got {sum(event_counts)} of {expected_count} events in {tablet.get_cpu_seconds() - start_cpu_s:.1f} s of CPU time, "
           f"expected all within {MAX_CPU_S} s")
log_message(event_counts, summary)
finish_check([] if sum(event_counts) >= expected_count else [summary])
