#!/usr/bin/env python3
"""A tablet must stay under 200 MiB whatever its API clients do.

Clients hold 500 live queries on a tablet with 256 MiB, within the limit of 640, and stop reading, as a suspended app does.
The relay then writes one batch of 10,000 documents with keys of 60 bytes. The first 100 have 3 kB each, and enter the results.
Expected: the tablet stays under 200 MiB until it is idle. It may delay or evict the queries.
TEST_CONTROL=1 writes only those 100 documents.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))
QUERY_COUNT, MATCH_COUNT, LIMIT_MIB = 500, 100, 200
OPERATION_COUNT = MATCH_COUNT if IS_CONTROL else 10_000


def make_operation(number):
    document = {"technician": "ana", "notes": "x" * 3000} if number < MATCH_COUNT else {"technician": "ben"}
    return {"key": f"orders/{number:053d}", "value": json.dumps(document)}


def is_idle_or_dead(node):
    start_cpu_s = node.get_cpu_seconds()
    time.sleep(3)
    return node.get_cpu_seconds() - start_cpu_s < 0.1


relay, = start_relays(1)
tablet = Node("tablet", peers=[relay], flags=["--index", "jobs:orders/:/technician"], memory_limit_bytes=TABLET_MEMORY_BYTES)
wait_for_convergence([relay, tablet])
connections = []
for _ in range(QUERY_COUNT):
    connections.append(open_unread_request(tablet, "/v1/indexes/jobs?watch=true&markers=true&equal=%22ana%22"))
    require(b" 200 " in connections[-1].recv(4096), "set-up: a live query was refused")
log_message(f"peak RSS with {QUERY_COUNT} live queries: {tablet.get_peak_rss_mib():.0f} MiB")

relay.call("POST", "/v1/batch", json.dumps({"operations": [make_operation(number) for number in range(OPERATION_COUNT)]}).encode())
require(poll_until(lambda: count_oom_kills(tablet) or has_converged([relay, tablet]), 60) is not None, "set-up: the batch did not arrive")
poll_until(lambda: is_idle_or_dead(tablet), 90)
if count_oom_kills(tablet):
    finish_check([f"the tablet was killed at 256 MiB with {QUERY_COUNT} live queries and one batch, expected under {LIMIT_MIB} MiB"])
peak_mib = tablet.get_peak_rss_mib()
log_message(f"peak RSS {peak_mib:.0f} MiB")
finish_check([] if peak_mib < LIMIT_MIB else [f"the tablet used {peak_mib:.0f} MiB, expected under {LIMIT_MIB} MiB"])
