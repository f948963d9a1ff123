#!/usr/bin/env python3
"""A write that waits for ?after= and whose client has disconnected must end, as a read or a delete does. Here a client gives up on such a put,
closes the connection, and 3 s later saves a newer value. When the awaited write arrives, the newer value must stay. TEST_CONTROL=1 abandons
a delete instead of a put."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

KEYS = [f"orders/{index}/status" for index in range(20)]
method, body = ("DELETE", None) if os.environ.get("TEST_CONTROL") == "1" else ("PUT", b"en_route")
relay, = start_relays(1)
link = Link(relay)
tablet = Node("tablet", peers=[link])
wait_for_convergence([relay, tablet])
link.set_enabled(False)
position = relay.put("schedule", "assigned")["position"]

connections = [http.client.HTTPConnection("127.0.0.1", tablet.api_port) for _ in KEYS]
for connection, key in zip(connections, KEYS):
    connection.request(method, f"/v1/kv/{key}?after={position}&timeout=120", body, {"Authorization": f"Bearer {TOKEN}"})
time.sleep(1)
for connection in connections:
    connection.close()
time.sleep(3)
for key in KEYS:
    require(tablet.get(key)[0] == 404, "set-up: the abandoned write did not wait")
    tablet.put(key, "done")
link.set_enabled(True)
wait_until(lambda: tablet.get("schedule")[0] == 200, 60, "the awaited write on the tablet")
time.sleep(2)
wait_for_convergence([relay, tablet])
overwritten_values = [value for _, value in map(relay.get, KEYS) if value != "done"]
finish_check([f"{len(overwritten_values)} of {len(KEYS)} acknowledged values 'done' became {overwritten_values[0]!r}, by requests whose connections "
              "had closed 3 s before those writes"] if overwritten_values else [])
