#!/usr/bin/env python3
"""Open scans share their memory in time slices, so a scan of one key must not wait for the whole of other queries.

A tablet with 600,000 orders has eight live queries, and returns from a short absence by layers. Meanwhile a client repeats a scan of another prefix,
which has one key. TEST_CONTROL=1 opens no live query.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from documents import set_sync_mode
from faults import *

ORDER_COUNT, CUT_COUNT, WRITES_PER_CUT, MAX_SCAN_S = 600_000, 4, 4200, 2
QUERY_COUNT = 0 if os.environ.get("TEST_CONTROL") else 8
current_times = {}


def run_live_query(number: int) -> None:
    with contextlib.suppress(OSError, http.client.HTTPException):
        for line in tablet.open_response("GET", f"/v1/indexes/jobs?equal=%22T{number}%22&watch=true&markers=true"):
            if b'"current"' in line:
                current_times[number] = time.monotonic()


def measure_read(path: str) -> float:
    start = time.monotonic()
    status = tablet.send("GET", path)[0]
    require(status == 200, f"GET {path} has returned {status}")
    return time.monotonic() - start


def write_cut(seed: int) -> None:
    paths = set(glob.glob(f"{relay.data_directory}/cuts/*"))
    relay.import_chain(generate_orders(WRITES_PER_CUT, seed))
    wait_until(lambda: set(glob.glob(f"{relay.data_directory}/cuts/*")) - paths, 60, "set-up: a cut")


relay, = start_relays(1)
relay.put("settings/language", "en")
orders = generate_orders(ORDER_COUNT, 1)
while chunk := list(itertools.islice(orders, 100_000)):
    relay.call("POST", "/v1/import?batch_size=50", "".join(json.dumps(order) + "\n" for order in chunk).encode())
wait_for_layers(relay)
tablet = Node("tablet", peers=[relay], flags=["--index", "jobs:order/:/technician,/status"], memory_limit_bytes=TABLET_MEMORY_BYTES)
wait_for_convergence([relay, tablet])
wait_until(lambda: measure_read("/v1/indexes/jobs?limit=1") < 0.2, 200, "set-up: the index")
for query_number in range(QUERY_COUNT):
    threading.Thread(target=run_live_query, args=(query_number,), daemon=True).start()
wait_until(lambda: len(current_times) == QUERY_COUNT, 60, "set-up: the results of the live queries")

set_sync_mode([tablet], "off")
for cut_number in range(CUT_COUNT):
    write_cut(2 + cut_number)
wait_for_layers(relay)
installation_count, return_time, durations = read_log(tablet).count("installed layers"), time.monotonic(), []
set_sync_mode([tablet], "full")


def has_returned() -> bool:
    durations.append(measure_read("/v1/kv?prefix=settings/"))
    return has_converged([relay, tablet]) and all(moment > return_time for moment in current_times.values())


wait_until(has_returned, 300, "set-up: the return of the tablet")
require(read_log(tablet).count("installed layers") > installation_count, "set-up: the tablet has taken no layers")
for _ in range(50):
    has_returned()
log_message(f"the slowest of {len(durations)} scans took {max(durations):.2f} s")
finish_check([f"a scan of one key took {max(durations):.1f} s, limit {MAX_SCAN_S}"] if max(durations) > MAX_SCAN_S else [])
