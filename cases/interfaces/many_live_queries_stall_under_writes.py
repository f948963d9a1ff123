#!/usr/bin/env python3
"""A tablet serves 640 watches and live queries. At the fleet's peak of 250 writes a second, each must show a new document within 60 s.

A tablet with about 5,500 orders has 600 live queries of two documents each. TEST_CONTROL=1 opens 10 queries.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

KEY_COUNT, DAY_COUNT, WRITES_PER_STEP, STEP_S, WARM_UP_WRITES, TIMEOUT_S = 9000, 5, 25, 0.1, 2500, 60
QUERY_COUNT = 10 if os.environ.get("TEST_CONTROL") else 600
IGNORED_ERRORS = (OSError, ValueError, http.client.HTTPException)
generator, results, scan_start_times, write_count = random.Random(1), {}, [], 0


def run_live_query(number: int) -> None:
    keys = set()
    with contextlib.suppress(*IGNORED_ERRORS):
        for event in map(json.loads, tablet.open_response("GET", f"/v1/indexes/days?equal={number % DAY_COUNT}&limit=2&watch=true&markers=true")):
            if event.get("current"):
                results.setdefault(number, keys)
            else:
                (keys.discard if event.get("removed") else keys.add)(event["key"])


def run_scans() -> None:
    with contextlib.suppress(*IGNORED_ERRORS):
        while True:
            scan_start_times.append(time.monotonic())
            tablet.send("GET", "/v1/kv?prefix=settings/")
            time.sleep(0.1)


def write_orders(count: int) -> None:
    orders = ({"day": generator.randrange(DAY_COUNT), "notes": make_random_text(1000)} for _ in range(count))
    relay.import_chain({"key": f"orders/{generator.randrange(KEY_COUNT):05}", "value": json.dumps(order)} for order in orders)


def run_writer() -> None:
    global write_count
    with contextlib.suppress(*IGNORED_ERRORS):
        while True:
            start = time.monotonic()
            write_orders(WRITES_PER_STEP)
            write_count += WRITES_PER_STEP
            time.sleep(max(0, start + STEP_S - time.monotonic()))


def count_stale_queries() -> int:
    return sum(f"orders/-{number % DAY_COUNT}" not in results[number] for number in range(QUERY_COUNT))


relay, = start_relays(1)
write_orders(8400)
tablet = Node("tablet", peers=[relay], flags=["--index", "days:orders/:/day"], memory_limit_bytes=TABLET_MEMORY_BYTES)
wait_for_convergence([relay, tablet])
for query_number in range(QUERY_COUNT):
    threading.Thread(target=run_live_query, args=(query_number,), daemon=True).start()
    wait_until(lambda: query_number in results, 60, "set-up: the result of a live query", 0.001)
for target in (run_writer, run_scans):
    threading.Thread(target=target, daemon=True).start()
wait_until(lambda: write_count >= WARM_UP_WRITES, 60, "set-up: the writes")

for day in range(DAY_COUNT):
    relay.put(f"orders/-{day}", json.dumps({"day": day}))
wait_until(lambda: tablet.get(f"orders/-{DAY_COUNT - 1}")[0] == 200, 60, "set-up: the new documents on the tablet")
duration_s = poll_until(lambda: count_stale_queries() == 0, TIMEOUT_S)
scan_gap_s = max(end - start for start, end in itertools.pairwise([*scan_start_times, time.monotonic()]))
log_message(f"the live queries took {duration_s} s, and the slowest scan of an empty prefix {scan_gap_s:.1f} s")
if duration_s is None:
    finish_check([f"{count_stale_queries()} of {QUERY_COUNT} live queries lack a document that the tablet has had for {TIMEOUT_S} s; a scan took {scan_gap_s:.0f} s"])
