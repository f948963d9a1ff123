#!/usr/bin/env python3
"""A tablet must stay under 200 MiB whatever its API clients do.

Each of 1,000 requests has no token and stays under the 16 KiB header limit, but has about 2,600 short header fields, and a body that is not sent.
TEST_CONTROL=1 sends the same number of bytes as one header field."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

import string

CONNECTION_COUNT, HEADER_BYTES = 1000, 16000
if os.environ.get("TEST_CONTROL") == "1":
    fields = "X-Padding: " + "a" * HEADER_BYTES + "\r\n"
else:
    field_names = itertools.islice(itertools.product(string.ascii_lowercase, repeat=3), HEADER_BYTES // 6)
    fields = "".join("".join(name) + ":\r\n" for name in field_names)
request = f"PUT /v1/kv/key HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\n{fields}\r\n".encode()

relay, = start_relays(1)
tablet = Node("tablet", peers=[relay], memory_limit_bytes=TABLET_MEMORY_BYTES)
wait_for_convergence([relay, tablet])
connections, peak_rss_mib = [], 0
while len(connections) < CONNECTION_COUNT and tablet.process.poll() is None:
    connections.append(connection := socket.socket())
    connection.settimeout(0.1)
    with contextlib.suppress(OSError, StopIteration):
        connection.connect(("127.0.0.1", tablet.api_port))
        connection.sendall(request)
        peak_rss_mib = tablet.get_peak_rss_mib()
    time.sleep(0.003)
time.sleep(3)
with contextlib.suppress(OSError, StopIteration):
    peak_rss_mib = tablet.get_peak_rss_mib()
summary = f"{len(connections)} requests of {len(request)} B without a token: peak RSS {peak_rss_mib:.0f} MiB, {count_oom_kills(tablet)} OOM kills"
log_message(summary)
finish_check([summary] if count_oom_kills(tablet) or peak_rss_mib > 200 else [])
