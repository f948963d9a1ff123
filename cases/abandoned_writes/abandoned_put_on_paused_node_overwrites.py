#!/usr/bin/env python3
"""A node is paused. A client's plain put times out, the client closes that connection, and 2 s later it sends a newer value. The node resumes
and acknowledges the newer value, which must stay. TEST_CONTROL=1 adds an `after` that is already merged to the abandoned put."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

KEYS = [f"orders/{index}/status" for index in range(20)]
HEADERS = {"Authorization": f"Bearer {TOKEN}"}


def send_put(connection: http.client.HTTPConnection, path: str, value: bytes) -> http.client.HTTPConnection:
    connection.request("PUT", path, value, HEADERS)
    return connection


def open_connection(node: Node) -> http.client.HTTPConnection:
    return http.client.HTTPConnection("127.0.0.1", node.api_port, timeout=60)


relay, = start_relays(1)
tablet = Node("tablet", peers=[relay])
wait_for_convergence([relay, tablet])
position = tablet.put("schedule", "assigned")["position"]
query = f"?after={position}" if os.environ.get("TEST_CONTROL") == "1" else ""
# The client's connection pool has idle connections, as after any concurrent requests.
pool = [send_put(open_connection(tablet), f"/v1/kv/{key}", b"open") for key in KEYS]
for connection in pool:
    connection.getresponse().read()

tablet.process.send_signal(signal.SIGSTOP)
time.sleep(0.5)
abandoned = [send_put(open_connection(tablet), f"/v1/kv/{key}{query}", b"en_route") for key in KEYS]
time.sleep(1)
for connection in abandoned:
    connection.close()
time.sleep(2)
for connection, key in zip(pool, KEYS):
    send_put(connection, f"/v1/kv/{key}", b"done")
tablet.process.send_signal(signal.SIGCONT)
require(all(connection.getresponse().status == 200 for connection in pool), "set-up: a newer put was not acknowledged")
time.sleep(2)
wait_for_convergence([relay, tablet])
overwritten_values = [value for _, value in map(relay.get, KEYS) if value != "done"]
finish_check([f"{len(overwritten_values)} of {len(KEYS)} acknowledged values 'done' became {overwritten_values[0]!r}, by requests whose connections "
              "had closed 2 s before the newer puts were sent"] if overwritten_values else [])
