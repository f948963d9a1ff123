#!/usr/bin/env python3
"""The memory of a tablet and of its relay must not grow with the number of wss:// connections that have ended.

The link between the tablet and nginx is cut after each write, CUT_COUNT times. A client without credentials then opens and closes
5,000 WebSockets on the relay. TEST_CONTROL=1 uses the relay's TCP peer port for both. Needs nginx."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from proxies import *

MAX_CUT_COUNT, MAX_DURATION_S = int(os.environ.get("CUT_COUNT", 2000)), int(os.environ.get("DURATION_S", 200))
VALUE_BYTES, UPGRADE_COUNT = 20000, 5000
UPGRADE_REQUEST = (b"GET /sync HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\nConnection: upgrade\r\n"
                   b"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n")
MAX_HEAP_GROWTH_MIB = 20


def measure_live_heap_mib(node):
    for _ in range(3):  # An object with a finalizer needs two collections.
        profile = node.send("GET", "/debug/pprof/heap?gc=1&debug=1")[1].decode()
    return next(int(line.split()[-1]) for line in profile.splitlines() if line.startswith("# HeapAlloc")) / (1 << 20)


is_control = os.environ.get("TEST_CONTROL") == "1"
set_up()
relay = start_websocket_relay("relay", initialize=True)
if is_control:
    link = Link(relay)
    peer_address = f"127.0.0.1:{link.port}"
else:
    link = Link(Nginx([relay.websocket_port]))
    peer_address = f"wss://127.0.0.1:{link.port}/sync"
tablet = start_node("tablet", flags=["--peer", peer_address], memory_limit_bytes=TABLET_MEMORY_BYTES)
wait_for_convergence([relay, tablet])

initial_relay_mib, initial_tablet_mib = measure_live_heap_mib(relay), measure_live_heap_mib(tablet)
deadline, cut_count, tablet_growth_mib = time.monotonic() + MAX_DURATION_S, 0, 0
with contextlib.suppress(OSError, StopIteration, http.client.HTTPException):
    while cut_count < MAX_CUT_COUNT and time.monotonic() < deadline:
        position = relay.call("PUT", "/v1/kv/order/1", os.urandom(VALUE_BYTES))["position"]
        tablet.send("GET", f"/v1/sync-mode?after={position}")
        link.set_enabled(False)
        link.sockets = []
        link.set_enabled(True)
        cut_count += 1
        if cut_count % 500 == 0:
            tablet_growth_mib = measure_live_heap_mib(tablet) - initial_tablet_mib
            log_message(f"{cut_count} cuts: live heap growth {tablet_growth_mib:.0f} MiB on the tablet and {measure_live_heap_mib(relay) - initial_relay_mib:.0f} MiB "
                        f"on the relay; tablet peak RSS {tablet.get_peak_rss_mib():.0f} MiB")
time.sleep(1)
failures = []
if count_oom_kills(tablet):
    failures.append(f"OOM kill of the tablet after {cut_count} cuts")
else:
    require(cut_count >= 1500, f"set-up: only {cut_count} cuts within {MAX_DURATION_S} s")
if tablet_growth_mib > MAX_HEAP_GROWTH_MIB:
    failures.append(f"the live heap of the tablet grew by {tablet_growth_mib:.0f} MiB in {cut_count // 500 * 500} cuts")

tablet.kill()
initial_relay_mib = measure_live_heap_mib(relay)
for _ in range(UPGRADE_COUNT):
    with socket.create_connection(("127.0.0.1", relay.port if is_control else relay.websocket_port)) as connection, contextlib.suppress(OSError):
        connection.sendall(UPGRADE_REQUEST)
        connection.shutdown(socket.SHUT_WR)
        connection.recv(4096)
time.sleep(12)
if (relay_growth_mib := measure_live_heap_mib(relay) - initial_relay_mib) > MAX_HEAP_GROWTH_MIB:
    failures.append(f"the live heap of the relay grew by {relay_growth_mib:.0f} MiB with {UPGRADE_COUNT} closed WebSockets without credentials")
finish_check(failures)
