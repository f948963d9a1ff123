#!/usr/bin/env python3
"""A tablet must stay under 200 MiB whatever its API clients do.

Clients hold 250 live queries on a tablet with 256 MiB, within the limit of 640, and each reads 200 kB/s, which is far above the rate
at which a client is evicted. The relay then writes one document of 1 MB, which enters each result.
Expected: the tablet stays under 200 MiB while each query gets that document or ends, or for 20 s.
TEST_CONTROL=1 opens watches of the prefix instead.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

PATH = "/v1/watch?prefix=orders/" if os.environ.get("TEST_CONTROL") else "/v1/indexes/jobs?watch=true&markers=true&equal=%22ana%22"
QUERY_COUNT, DOCUMENT_BYTES, RATE_BYTES_PER_S, LIMIT_MIB = 250, 1_000_000, 200_000, 200


def read_document(response):
    with contextlib.suppress(OSError, http.client.HTTPException):
        for _ in range(DOCUMENT_BYTES // 20_000):
            if not response.read(20_000):
                return
            time.sleep(20_000 / RATE_BYTES_PER_S)
        response.close()


relay, = start_relays(1)
tablet = Node("tablet", peers=[relay], flags=["--index", "jobs:orders/:/technician"], memory_limit_bytes=TABLET_MEMORY_BYTES)
wait_for_convergence([relay, tablet])
responses = [tablet.open_response("GET", PATH) for _ in range(QUERY_COUNT)]
require(all(response.status == 200 for response in responses), "set-up: a request was refused")
readers = [threading.Thread(target=read_document, args=(response,), daemon=True) for response in responses]
for reader in readers:
    reader.start()
log_message(f"peak RSS with {QUERY_COUNT} open requests: {tablet.get_peak_rss_mib():.0f} MiB")

relay.put("orders/1", json.dumps({"technician": "ana", "report": os.urandom(DOCUMENT_BYTES // 2).hex()}))
require(poll_until(lambda: count_oom_kills(tablet) or has_converged([relay, tablet]), 60) is not None, "set-up: the document did not arrive")
poll_until(lambda: not any(reader.is_alive() for reader in readers), 20)
if count_oom_kills(tablet):
    finish_check([f"the tablet was killed at 256 MiB with {QUERY_COUNT} live queries and one document of 1 MB, expected under {LIMIT_MIB} MiB"])
peak_mib = tablet.get_peak_rss_mib()
log_message(f"peak RSS {peak_mib:.0f} MiB")
finish_check([] if peak_mib < LIMIT_MIB else [f"the tablet used {peak_mib:.0f} MiB, expected under {LIMIT_MIB} MiB"])
