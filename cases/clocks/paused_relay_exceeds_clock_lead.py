#!/usr/bin/env python3
"""1,000 clients put one key on a relay at once, which is then paused for 0.7 s while a second relay puts that key. The second relay puts it again,
and after that has returned, an offline tablet puts it. All clocks are correct, so the second relay's put must not win against the tablet's.

Observed: the delayed puts commit together after the newer version, and date the key over 0.5 s ahead. That order is a race, so there are 12 attempts. TEST_CONTROL=1 omits the pause.
"""
import os, resource, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
CLIENT_COUNT, ATTEMPT_COUNT = 1000, 12

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
first, second = start_relays(2)
tablet = Node("tablet", peers=[second])
wait_for_convergence([first, second, tablet])
tablet.call("PUT", "/v1/sync-mode", b'{"mode":"off"}')
keys = [f"orders/{index}" for index in range(ATTEMPT_COUNT)]
for key in keys:
    clients = [socket.create_connection(("127.0.0.1", first.api_port)) for _ in range(CLIENT_COUNT)]
    for client in clients:
        client.sendall(f"PUT /v1/kv/{key} HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer {TOKEN}\r\nContent-Length: 1\r\n\r\n".encode())
    time.sleep(0.3)
    for client in clients:
        client.sendall(b"x")
    time.sleep(0.05)
    if not IS_CONTROL:
        first.process.send_signal(signal.SIGSTOP)
    time.sleep(0.7)
    second.put(key, "concurrent")
    first.process.send_signal(signal.SIGCONT)
    time.sleep(0.1)
    second.put(key, "earlier")
    time.sleep(0.1)
    tablet.put(key, "later")
    for client in clients:
        client.recv(1)
        client.close()
tablet.call("PUT", "/v1/sync-mode", b'{"mode":"full"}')
wait_for_convergence([first, second, tablet])
live_lists = [[(version["value"], version["time"]) for version in first.call("GET", f"/v1/versions/{key}")["versions"]] for key in keys]
finish_check([f"a put wins against one that began after its return: {live}" for live in live_lists if live[0][0] == "earlier"])
