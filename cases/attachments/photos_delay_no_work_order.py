#!/usr/bin/env python3
"""At 1 Mbit/s, a work order that is written behind four photos of 500 kB reaches the relay within 1 s, at any time of their upload."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from fleet import *
from uploads import Uplink

set_up()
relay = Node("relay", "relay", initialize=True)
link = Uplink(relay, 125_000)
tablet = Node("tablet", peers=[link])
wait_for_convergence([relay, tablet])
start = time.monotonic()
for number in range(4):
    tablet.call("PUT", f"/v1/attachments/orders/1/photos/{number}", os.urandom(500_000))
latencies = []
while tablet.get_status()["unreplicated_attachment_bytes"] > 0:
    require(time.monotonic() - start < 60, "the photos did not arrive")
    write_time = time.monotonic()
    tablet.call("PUT", f"/v1/kv/orders/{len(latencies)}?wait=relay", b'{"status":"completed"}')
    latencies.append(time.monotonic() - write_time)
    time.sleep(0.3)
print(f"first order {latencies[0]:.2f} s, median {sorted(latencies)[len(latencies) // 2]:.2f} s, slowest {max(latencies):.2f} s; "
      f"photos {time.monotonic() - start:.1f} s and {link.byte_count} bytes")
require(max(latencies) < 1, "a work order has waited for the photos")
require(link.byte_count < 2_100_000, "the photos have taken over 5% more than their size")
