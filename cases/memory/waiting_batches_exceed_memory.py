#!/usr/bin/env python3
"""A tablet stays under 200 MiB whatever its API clients do. An offline tablet gets up to 640 batches of 10,000 operations with wait=relay, which
is its limit of waiting requests. It may refuse some with 503. TEST_CONTROL=1 sends the same batches without the wait."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

set_up()
tablet = Node("tablet", initialize=True)
is_control = os.environ.get("TEST_CONTROL") == "1"
operations = [{"key": f"parts/{index}", "value": "1"} for index in range(10000)]
body, connections, deadline = json.dumps({"operations": operations}).encode(), [], time.monotonic() + 200
while len(connections) < 640 and time.monotonic() < deadline and tablet.get_peak_rss_mib() <= TABLET_MEMORY_BYTES >> 20:
    block_count = tablet.get_status()["merged_blocks"]
    connections.append(http.client.HTTPConnection("127.0.0.1", tablet.api_port, timeout=30))
    with contextlib.suppress(OSError):
        connections[-1].request("POST", "/v1/batch" if is_control else "/v1/batch?wait=relay", body, {"Authorization": f"Bearer {TOKEN}"})
    if is_control:
        connections[-1].getresponse().read()
    poll_until(lambda: tablet.get_status()["merged_blocks"] > block_count, 1, 0.01)
peak_mib = tablet.get_peak_rss_mib()
log_message(f"peak RSS {peak_mib:.0f} MiB after {len(connections)} batches")
finish_check([f"the tablet's peak RSS is {peak_mib:.0f} MiB after {len(connections)} batches, limit 200 MiB"] if peak_mib > 200 else [])
