#!/usr/bin/env python3
"""A tablet has joined with a snapshot, so it lacks old blocks. All options are defaults, and no fault occurs.
A client overwrites a key on the relay, and READER_COUNT clients read it on the tablet with ?after=CID, while the tablet writes other keys.
The link has a latency of 30 ms.

Expected: each read returns the new value, or 504. TEST_CONTROL=1 lets the tablet join before the backlog, so that it stores every block."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
import queue

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))
READER_COUNT, DURATION_S, LATENCY_S = 100, 80, 0.03


class DelayedLink(Link):
    def _forward(self, source, sink, downstream):
        pending = queue.Queue()
        threading.Thread(target=self.send_pending, args=(pending, source, sink), daemon=True).start()
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 18):
                pending.put((time.monotonic() + LATENCY_S * downstream, data))
        pending.put((0, b""))

    def send_pending(self, pending, source, sink):
        with contextlib.suppress(OSError):
            for due_time, data in iter(pending.get, (0, b"")):
                time.sleep(max(0, due_time - time.monotonic()))
                sink.sendall(data)
        self._close([source, sink])


def write_other_keys(node):
    connection = http.client.HTTPConnection("127.0.0.1", node.api_port, timeout=60)
    with contextlib.suppress(OSError, http.client.HTTPException):
        for number in range(10 ** 6):
            connection.request("PUT", f"/v1/kv/notes/{number % 1000}", b"x", {"Authorization": f"Bearer {TOKEN}"})
            connection.getresponse().read()


set_up()
relay = Node("relay", "relay", initialize=True)
tablet = Node("tablet", peers=[DelayedLink(relay)], autostart=IS_CONTROL)
for _ in range(20):
    write_overwrites(relay, 1 << 20, key_count=2)
    if IS_CONTROL:
        wait_for_convergence([relay, tablet])
if not IS_CONTROL:
    tablet.start()
wait_for_convergence([relay, tablet])
require((tablet.get_status()["pruned_blocks"] == 0) == IS_CONTROL, "set-up: " + describe_node(tablet))
threading.Thread(target=write_other_keys, args=(tablet,), daemon=True).start()
readers = [http.client.HTTPConnection("127.0.0.1", tablet.api_port, timeout=60) for _ in range(READER_COUNT)]
deadline, number = time.monotonic() + DURATION_S, 0
while time.monotonic() < deadline:
    number += 1
    cid = relay.put("orders/1", str(number))["block"]
    for reader in readers:
        reader.request("GET", f"/v1/kv/orders/1?after={cid}", headers={"Authorization": f"Bearer {TOKEN}"})
    for reader in readers:
        response = reader.getresponse()
        content = response.read().decode()
        require(response.status == 504 or content == str(number),
                f"observed HTTP {response.status} with {content[:40]!r} for ?after={cid}, expected the value '{number}' of that block, or 504")
print(f"each of {number * READER_COUNT} reads returned the awaited write")
