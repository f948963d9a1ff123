#!/usr/bin/env python3
"""An eviction ends one request. A connection that the node keeps open afterwards must serve later requests. 128 clients pause before the last byte
of a 64 KiB value while other writes wait for the body budget, and finish while a large batch waits. Each connection that stays open then sends three
reads to the idle node, which must succeed. TEST_CONTROL=1 omits the large batch."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

VALUE_BYTES, CLIENT_COUNT, MAX_ROUND_COUNT = 64 << 10, 128, 8
HEADERS = {"Authorization": f"Bearer {TOKEN}"}
LARGE_BATCH = json.dumps({"operations": [{"key": f"batch/{index}", "value": "x" * 300} for index in range(10000)]}).encode()
set_up()
tablet = Node("tablet", initialize=True)
tablet.put("order", "open")


def start_upload(index):
    connection = http.client.HTTPConnection("127.0.0.1", tablet.api_port, timeout=30)
    connection.request("PUT", f"/v1/kv/photo/{index}", bytes(VALUE_BYTES - 1), {**HEADERS, "Content-Length": str(VALUE_BYTES)})
    return connection


def read_response(connection):
    response = connection.getresponse()
    return response.status, response.read().decode().strip(), response.will_close


def run_round():
    """Returns (status of the upload, last error) for each open connection on which every later read fails."""
    connections = [start_upload(index) for index in range(CLIENT_COUNT)]
    for delay_s in (0.2, 1.3, 0.3, 0.3):
        time.sleep(delay_s)
        connections.append(start_upload(len(connections)))
    time.sleep(0.5)
    batch_thread = threading.Thread(target=lambda: os.environ.get("TEST_CONTROL") == "1" or tablet.send("POST", "/v1/batch", LARGE_BATCH))
    batch_thread.start()
    time.sleep(0.08)
    for connection in connections:
        with contextlib.suppress(OSError):
            connection.send(b"x")
        time.sleep(0.0003)
    upload_statuses = {}
    for connection in connections:
        with contextlib.suppress(OSError, http.client.HTTPException):
            status, _, will_close = read_response(connection)
            if not will_close:
                upload_statuses[connection] = status
    batch_thread.join()
    open_count, errors = len(upload_statuses), dict.fromkeys(upload_statuses)
    for _ in range(3):
        time.sleep(1 if errors else 0)
        for connection in list(errors):
            del errors[connection]
            with contextlib.suppress(OSError, http.client.HTTPException):
                connection.request("GET", "/v1/kv/order", headers=HEADERS)
                status, content, will_close = read_response(connection)
                if status != 200 and not will_close:
                    errors[connection] = f"{status} {content}"
    log_message(f"{open_count} of {len(connections)} connections stayed open, and {len(errors)} of them fail every read")
    for connection in connections:
        connection.close()
    return [(upload_statuses[connection], error) for connection, error in errors.items()]


for _ in range(MAX_ROUND_COUNT):
    if results := run_round():
        finish_check([f"{len(results)} keep-alive connections stay open and fail every read with {results[0][1]}; their uploads returned "
                      f"{sorted({status for status, _ in results})}, and a new connection returns {tablet.get('order')[0]}"])
finish_check([])
