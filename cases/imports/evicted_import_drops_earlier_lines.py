#!/usr/bin/env python3
"""An evicted write gets 503 busy, and after an import error every line before the named one is saved. An import sends 1,500 lines and then
pauses, while a second import waits for the tablet's only slot. TEST_CONTROL=1 omits the second import."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

LINE_COUNT = 1500
set_up()
tablet = Node("tablet", initialize=True)
lines = "".join(json.dumps({"key": f"orders/{index}", "value": "open"}) + "\n" for index in range(LINE_COUNT)).encode()
connection = http.client.HTTPConnection("127.0.0.1", tablet.api_port, timeout=60)
connection.request("POST", "/v1/import?batch_size=1", lines, {"Authorization": f"Bearer {TOKEN}", "Content-Length": str(len(lines) + 1)})
time.sleep(1)
if os.environ.get("TEST_CONTROL") == "1":
    time.sleep(12)
else:
    tablet.call("POST", "/v1/import", b'{"key": "other", "value": "x"}')
with contextlib.suppress(OSError):
    connection.send(b"\n")
response = connection.getresponse()
error = json.loads(response.read()).get("error")
saved_count = len(tablet.send("GET", "/v1/kv?prefix=orders/")[1].splitlines())
log_message(response.status, error)

failures = []
if error and error["code"] != "busy":
    failures.append(f"the evicted import got the code {error['code']!r}, expected 'busy'")
if saved_count != (expected_count := error["line"] - 1 if error else LINE_COUNT):
    failures.append(f"{saved_count} lines are saved, expected {expected_count}")
finish_check(failures)
