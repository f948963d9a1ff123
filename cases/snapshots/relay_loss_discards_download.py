#!/usr/bin/env python3
"""With two relays, the loss of the serving one must not discard a nearly complete snapshot download. The link has 20 Mbit/s."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
relays = start_relays(2)
write_overwrites(relays[0], 400 << 20, 64 << 10, 640)
wait_for_convergence(relays)
links = [Link(relay, 2_500_000) for relay in relays]
tablet = Node("tablet", peers=links)
wait_until(lambda: tablet.get_status()["snapshot_bytes"] > 36e6, 60, "36 MB of the 42 MB snapshot")
index = max(range(2), key=lambda index: links[index].byte_count)
relays[index].kill()
for _ in range(30):
    elapsed_s = poll_until(lambda: has_converged([tablet, relays[1 - index]]), 15)
    log_message(describe_node(tablet))
    if elapsed_s is not None:
        break
byte_count = sum(link.byte_count for link in links)
finish_check([f"received {byte_count / 1e6:.0f} MB, expected about 42 MB"] if byte_count > 60e6 else [])
