#!/usr/bin/env python3
"""The sender of a CAR import stalls before its last byte, while another import waits for the tablet's only slot. The evicted request must
get 503 `busy`, and not `closed`, which says that the node is shutting down. TEST_CONTROL=1 stalls an import of JSON Lines."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

relay, = start_relays(1)
link = Link(relay)
tablet = Node("tablet", peers=[link])
wait_for_convergence([relay, tablet])
link.set_enabled(False)
relay.import_chain({"key": f"orders/{index}", "value": "open"} for index in range(100))
path, source = ("/v1/import", "/v1/kv") if os.environ.get("TEST_CONTROL") == "1" else ("/v1/history", "/v1/history")
body = relay.send("GET", source)[1]
connection = http.client.HTTPConnection("127.0.0.1", tablet.api_port, timeout=60)
connection.request("POST", path, body[:-1], {"Authorization": f"Bearer {TOKEN}", "Content-Length": str(len(body))})
time.sleep(1)
tablet.call("POST", "/v1/import", b"")
error = json.load(connection.getresponse())["error"]
finish_check([] if error["code"] == "busy" else [f"the evicted import got {error['code']!r}, expected 'busy', and saved {error['imported']} of 99 complete blocks"])
