#!/usr/bin/env python3
"""A write of a document that is within its limits must not keep a tablet from accepting the patches of other documents.

Two clients each send a document of 60 kB and 990 levels with its previous value, in which one leaf differs, and give up after 3 s.
A third client then patches a small document.
Expected: the tablet saves that patch before it has used 30 s of CPU time. It may refuse the two documents.
TEST_CONTROL=1 uses 5 levels.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

DEPTH, MAX_CPU_S = 5 if os.environ.get("TEST_CONTROL") else 990, 30


def make_document(count):
    return '{"part":' * DEPTH + '{"readings":[%s],"count":%d}' % (",".join(["1"] * 25_000), count) + "}" * DEPTH


def send_request(method, path, body, timeout_s):
    """Returns the HTTP status, or None after closing the connection at timeout_s."""
    connection = http.client.HTTPConnection("127.0.0.1", tablet.api_port, timeout=timeout_s)
    with contextlib.closing(connection), contextlib.suppress(TimeoutError):
        connection.request(method, path, body, {"Authorization": f"Bearer {TOKEN}"})
        return connection.getresponse().status


relay, = start_relays(1)
tablet = Node("tablet", peers=[relay])
wait_for_convergence([relay, tablet])
keys = ["plants/1", "plants/2"]
for key in keys:
    tablet.put(key, make_document(1))
start_cpu_s = tablet.get_cpu_seconds()
for key in keys:
    batch = {"operations": [{"key": key, "value": make_document(2), "previous": make_document(1)}]}
    log_message(f"the write of {key} returned", send_request("POST", "/v1/batch", json.dumps(batch), 3))

status, deadline = None, time.monotonic() + 180
while status is None and tablet.get_cpu_seconds() - start_cpu_s < MAX_CPU_S and time.monotonic() < deadline:
    status = send_request("PATCH", "/v1/documents/orders/1", '{"status":"done"}', 3)
summary = f"the patch of another key returned {status} after {tablet.get_cpu_seconds() - start_cpu_s:.0f} s of CPU time, expected 200 within {MAX_CPU_S} s"
log_message(summary)
finish_check([] if status == 200 else [summary])
