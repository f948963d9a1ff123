#!/usr/bin/env python3
"""A client stores photos of 1 MiB under ascending keys, and creates each key with a placeholder one step earlier. Scans and a shutdown must still end.

There is no fault, and the settings are the defaults. Each index run then overlaps only its predecessor, so the sublevels grow
while Pebble wants no compaction. TEST_CONTROL=1 writes the placeholders under one other key.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

PHOTO_COUNT, PHOTO_BYTES, WRITE_INTERVAL_S, TIMEOUT_S = 480, 1 << 20, 0.05, 20


def count_scanned_records() -> int | None:
    """Returns the number of photos in a scan, or None if the tablet is silent for TIMEOUT_S."""
    connection = http.client.HTTPConnection("127.0.0.1", tablet.api_port, timeout=TIMEOUT_S)
    with contextlib.closing(connection), contextlib.suppress(TimeoutError):
        connection.request("GET", f"/v1/kv?prefix=photo/&limit={PHOTO_COUNT}", headers={"Authorization": f"Bearer {TOKEN}"})
        response = connection.getresponse()
        require(response.status == 200, f"the scan has returned {response.status}")
        return sum(1 for _ in response)
    return None


relay = start_relays(1)[0]
tablet = Node("tablet", peers=[relay])
wait_for_convergence([relay, tablet])
for index in range(PHOTO_COUNT):
    tablet.put("pending" if os.environ.get("TEST_CONTROL") else f"photo/{index + 1:06d}", "pending")
    tablet.call("PUT", f"/v1/kv/photo/{index:06d}", os.urandom(PHOTO_BYTES))
    time.sleep(WRITE_INTERVAL_S)

record_count = count_scanned_records()
log_message(f"{record_count} records;", describe_node(tablet))
require(record_count in (None, PHOTO_COUNT), f"the scan has returned {record_count} records, expected {PHOTO_COUNT}")
failures = [] if record_count else [f"a scan of the photos has sent nothing for {TIMEOUT_S} s"]
tablet.process.terminate()
if poll_until(lambda: tablet.process.poll() is not None, TIMEOUT_S) is None:
    failures.append(f"the tablet still runs {TIMEOUT_S} s after SIGTERM")
finish_check(failures)
