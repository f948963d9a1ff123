#!/usr/bin/env python3
"""On links that bare TCP can use, five offline writes must cross in each direction. Needs root, for a network namespace.

MODE=bufferbloat: 256 kbit/s, with a 256 kB queue that another upload keeps full. MODE=long_round_trip: 5.5 s.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from packet_link import *
enter_namespace()
from faults import *


def start_competing_upload():
    listener = socket.create_server((LOCAL_HOST, 0))
    link.server_ports.add(listener.getsockname()[1])
    sender = socket.create_connection((REMOTE_HOST, listener.getsockname()[1]))
    receiver = listener.accept()[0]
    for transfer in lambda: sender.send(bytes(1 << 16)), lambda: receiver.recv(1 << 16):
        threading.Thread(target=lambda transfer=transfer: collections.deque(iter(transfer, 0), 0), daemon=True).start()


set_up()
link, mode = PacketLink(), os.environ.get("MODE", "bufferbloat")
relay = Node("relay", "relay", initialize=True, listen_host=LOCAL_HOST)
link.server_ports.add(relay.port)
tablet = Node("tablet", peers=[relay], peer_host=REMOTE_HOST)
wait_for_convergence([relay, tablet])
stop_node(tablet)
if mode == "bufferbloat":
    link.set_profile(Profile(0.256, 0.256, 0.1, queue_bytes=256_000))
    start_competing_upload()
    time.sleep(60)
else:
    link.set_profile(Profile(1, 1, 5.5))
tablet.start()
wait_until(lambda: tablet.get_status()["state"] == "ready", 30, "tablet ready")
for index in range(5):
    tablet.put(f"up/{index}", make_random_text(300)), relay.put(f"down/{index}", make_random_text(300))
print(f"{wait_for_convergence([relay, tablet], 200):.0f} s")
