#!/usr/bin/env python3
"""A query of a current index must not cost a scan of all documents for each page of its result.

A tablet has 200,000 documents, and an index of them that is built. A client lists them in the order of the index, once for the baseline.
It then starts the same query again, and the tablet merges 5,000 writes, which are 20 s of the peak load, before the client reads on.
The index follows those writes. The documents allow one scan for an index that is behind.
Expected: the second query takes at most three times the CPU time of the first and of one scan of the documents.
TEST_CONTROL=1 makes those writes before the second query starts.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))
DOCUMENT_COUNT, WRITE_COUNT, MAX_COST_FACTOR = 200_000, 5000, 3


def make_order(number, status):
    address = f"{number // 100:06d} " + "Industrial Estate North, Harbour Road, " * 4
    return {"key": f"orders/{number:08d}", "value": json.dumps({"address": address, "day": "2027-01-08", "status": status})}


def wait_until_idle(node):
    def is_idle():
        start_cpu_s = node.get_cpu_seconds()
        time.sleep(2)
        return node.get_cpu_seconds() - start_cpu_s < 0.1
    require(poll_until(is_idle, 180) is not None, "set-up: the tablet did not become idle")


def write_peak_load():
    relay.import_chain(make_order(number * 37 % DOCUMENT_COUNT, "done") for number in range(WRITE_COUNT))
    wait_for_convergence([relay, tablet])
    wait_until_idle(tablet)


def read_lines(response, max_cpu_s=float("inf")):
    """Returns the line count and the tablet's CPU seconds. It stops after max_cpu_s."""
    start_cpu_s, line_count = tablet.get_cpu_seconds(), 0
    with response:
        while tablet.get_cpu_seconds() - start_cpu_s <= max_cpu_s and (data := response.read1(1 << 20)):
            line_count += data.count(b"\n")
    return line_count, tablet.get_cpu_seconds() - start_cpu_s


relay, = start_relays(1)
relay.call("POST", "/v1/import", "".join(json.dumps(make_order(number, "open")) + "\n" for number in range(DOCUMENT_COUNT)).encode())
tablet = Node("tablet", peers=[relay], flags=["--index", "places:orders/:/address,/day"], memory_limit_bytes=TABLET_MEMORY_BYTES)
wait_for_convergence([relay, tablet])
wait_until_idle(tablet)
_, scan_cpu_s = read_lines(tablet.open_response("GET", "/v1/documents?prefix=orders/"))
for _ in range(10):  # No status says that the index is built. Until then the query scans.
    line_count, baseline_cpu_s = read_lines(tablet.open_response("GET", "/v1/indexes/places"), 4 * scan_cpu_s)
    if line_count == DOCUMENT_COUNT:
        break
    wait_until_idle(tablet)
require(line_count == DOCUMENT_COUNT, f"set-up: the first query returned {line_count} documents")
limit_cpu_s = MAX_COST_FACTOR * (scan_cpu_s + baseline_cpu_s)
log_message(f"CPU time of a scan {scan_cpu_s:.1f} s, and of the first query {baseline_cpu_s:.1f} s")

if IS_CONTROL:
    write_peak_load()
response = tablet.open_response("GET", "/v1/indexes/places")
if not IS_CONTROL:
    write_peak_load()
line_count, cpu_s = read_lines(response, limit_cpu_s)
summary = f"the second query returned {line_count} of {DOCUMENT_COUNT} documents in {cpu_s:.1f} s of CPU time, expected all within {limit_cpu_s:.1f} s"
log_message(summary)
finish_check([] if line_count == DOCUMENT_COUNT and cpu_s <= limit_cpu_s else [summary])
