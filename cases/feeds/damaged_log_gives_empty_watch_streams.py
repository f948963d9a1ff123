#!/usr/bin/env python3
"""One bit flips in the log of an offline tablet, in a block after a watch cursor. A watch that resumes from that cursor must deliver the tablet's later write, or report an error or an expired cursor.

TEST_CONTROL=1 flips no bit.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *


def resume_watch(cursor: str) -> tuple[int, str, bytes]:
    """Returns the HTTP status, the last cursor and the body, up to the end of the stream or 3 s of silence."""
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", tablet.api_port, timeout=3)) as connection:
        connection.request("GET", f"/v1/watch?prefix=order/&cursor={cursor}", headers={"Authorization": f"Bearer {TOKEN}"})
        response, body = connection.getresponse(), b""
        with contextlib.suppress(OSError, http.client.HTTPException):
            for line in response:
                cursor, body = line[4:].strip().decode() if line.startswith(b"id: ") else cursor, body + line
        return response.status, cursor, body


relay = start_relays(1)[0]
tablet = Node("tablet", peers=[relay])
wait_for_convergence([relay, tablet])
with tablet.open_response("GET", "/v1/watch?prefix=order/") as first_response:
    cursor = first_response.headers["Dagkv-Cursor"]
marker = os.urandom(64)
relay.call("PUT", "/v1/kv/photo/0", os.urandom(100_000) + marker)
write_overwrites(relay, 80 << 20, key_count=2000)
wait_for_convergence([relay, tablet])
stop_node(relay), stop_node(tablet)
require(os.environ.get("TEST_CONTROL") or damage_marker(tablet, marker) > 0, "set-up: the log lacks the marker")
tablet.start()
require(tablet.get_status()["state"] == "ready", "set-up: the damaged block is not behind the checkpoint")
tablet.put("order/1", "done")
deadline, stream_count = time.monotonic() + 40, 0
while time.monotonic() < deadline:
    status, cursor, body = resume_watch(cursor)
    if status != 200 or b"order/1" in body or b"error" in body:
        finish_check([])
    stream_count += 1
    time.sleep(1)
log_message(describe_node(tablet))
finish_check([f"{stream_count} watches in 40 s returned 200 and ended without an event or an error, although GET order/1 returns {tablet.get('order/1')}"])
