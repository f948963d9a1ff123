#!/usr/bin/env python3
"""3,000 clients put one key on a relay at once, and one puts it on a second relay. After that last put has returned, an offline tablet puts the key.
All clocks are correct, so the second relay's put must not win against the tablet's.

Observed: the first relay dates the key over 0.5 s ahead, which the second takes for a wrong clock, so it returns at once. TEST_CONTROL=1 has 400 clients.
"""
import os, resource, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

KEY = "orders/1"
CLIENT_COUNT = 400 if os.environ.get("TEST_CONTROL") else 3000

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
first, second = start_relays(2)
tablet = Node("tablet", peers=[second])
wait_for_convergence([first, second, tablet])
tablet.call("PUT", "/v1/sync-mode", b'{"mode":"off"}')
expected_count = second.get_status()["merged_blocks"] + CLIENT_COUNT
clients = [socket.create_connection(("127.0.0.1", first.api_port)) for _ in range(CLIENT_COUNT)]
for client in clients:
    client.sendall(f"PUT /v1/kv/{KEY} HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer {TOKEN}\r\nContent-Length: 1\r\n\r\n".encode())
time.sleep(1)
for client in clients:
    client.sendall(b"x")
require(poll_until(lambda: second.get_status()["merged_blocks"] == expected_count, 20, 0.01) is not None, "set-up: some puts have not arrived")
second.put(KEY, "earlier")
time.sleep(0.1)
tablet.put(KEY, "later")
tablet.call("PUT", "/v1/sync-mode", b'{"mode":"full"}')
wait_for_convergence([first, second, tablet])
live = [(version["value"], version["time"]) for version in first.call("GET", f"/v1/versions/{KEY}")["versions"]]
finish_check([] if live[0][0] == "later" else [f"a put wins against one that began after its return: {live}"])
