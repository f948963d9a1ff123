#!/usr/bin/env python3
"""A client of an offline tablet adds to a counter with wait=relay, and the tablet is restarted with SIGTERM during the wait. The client follows the
table of errors in docs/api.md: it repeats the request after a 503, whose remedy is "Retry", and not after a 504 or a lost connection.
The addition must count once.

TEST_CONTROL=1 lets the wait time out before the restart.
"""
import concurrent.futures, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from documents import set_sync_mode

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
KEY = "stock/van-7"


def send_addition(node: Node) -> tuple[int, bytes]:
    try:
        return node.send("PATCH", f"/v1/documents/{KEY}?add=/valves:-2&wait=relay&timeout={1 if IS_CONTROL else 60}", b"{}")[:2]
    except (OSError, http.client.HTTPException):
        return 0, b""


relay, = start_relays(1)
tablet = Node("tablet", peers=[relay])
relay.put(KEY, '{"valves":10}')
wait_for_convergence([relay, tablet])
set_sync_mode([tablet], "off")
request = concurrent.futures.ThreadPoolExecutor().submit(send_addition, tablet)
wait_until(lambda: tablet.get(KEY)[1] == '{"valves":8}' and (request.done() or not IS_CONTROL), 30, "set-up: the addition")
tablet.process.terminate()
tablet.process.wait(60)
status, content = request.result()
log_message(status, content[:200])
tablet.start()
wait_for_convergence([relay, tablet])
if status == 503:
    require(send_addition(tablet)[0] == 200, "set-up: the repeated request failed")
value = relay.get(KEY)[1]
finish_check([] if value == '{"valves":8}' else [f'the saved addition got {status}, and after the documented retry the document is {value}, expected {{"valves":8}}'])
