#!/usr/bin/env python3
"""A tablet must stay under 200 MiB whatever its API clients do.

Up to 40 change feeds wait for a well-formed cursor of 4 MB, which is within the limit of POST /v1/changes and names heads that the tablet lacks.
TEST_CONTROL=1 uses a cursor with one such head."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

relay, = start_relays(1)
tablet = Node("tablet", peers=[relay], memory_limit_bytes=TABLET_MEMORY_BYTES)
wait_for_convergence([relay, tablet])

present_cursor = json.loads(tablet.send("GET", "/v1/changes?since=now")[1].splitlines()[-1])["cursor"]
decoded_cursor = base64.urlsafe_b64decode(present_cursor[2:] + "===")
dataset, head = decoded_cursor[:4], decoded_cursor[5:]
head_count = 1 if os.environ.get("TEST_CONTROL") == "1" else 3_000_000 // len(head)
heads = b"".join(index.to_bytes(4, "big") + head[4:] for index in range(head_count))
cursor = present_cursor[:2].encode() + base64.urlsafe_b64encode(dataset + encode_varint(head_count) + heads).rstrip(b"=")
request = f"POST /v1/changes HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {TOKEN}\r\nContent-Length: {len(cursor)}\r\n\r\n".encode() + cursor

connections, peak_rss_mib = [], 0
while len(connections) < 40 and tablet.process.poll() is None:
    connections.append(connection := socket.socket())
    connection.settimeout(2)
    with contextlib.suppress(OSError, StopIteration):
        connection.connect(("127.0.0.1", tablet.api_port))
        connection.sendall(request)
        time.sleep(0.2)
        peak_rss_mib = tablet.get_peak_rss_mib()
time.sleep(2)
summary = f"{len(connections)} waiting feeds with cursors of {len(cursor)} B: peak RSS {peak_rss_mib:.0f} MiB, {count_oom_kills(tablet)} OOM kills"
log_message(summary)
finish_check([summary] if count_oom_kills(tablet) or peak_rss_mib > 200 else [])
