#!/usr/bin/env python3
"""Seven concurrent 1 MiB versions of one key must not stop snapshots. The link has 20 Mbit/s; WRITER_COUNT=6 is the control."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
relays = start_relays(2)
write_overwrites(relays[0], 400 << 20, 64 << 10, 200)
writers = [Node(f"writer-{index}", peers=relays[:1]) for index in range(int(os.environ.get("WRITER_COUNT", 7)))]
wait_for_convergence([*relays, *writers])
for relay in relays:
    stop_node(relay)
for writer in writers:
    writer.call("PUT", "/v1/kv/photo", os.urandom(1 << 20))
for relay in relays:
    relay.start()
wait_for_convergence([*relays, *writers])
for writer in writers:
    writer.kill()
wait_for_convergence(relays)
links = [Link(relay, 2_500_000) for relay in relays]
tablet = Node("tablet", peers=links)
elapsed_s = None
for _ in range(40):
    elapsed_s = poll_until(lambda: has_converged([tablet, relays[0]]), 15)
    log_message(describe_node(tablet))
    if elapsed_s is not None:
        break
print(*[line for line in (read_log(relays[0]) + read_log(tablet)).splitlines() if "snapshot" in line][-8:], sep="\n")
byte_count = sum(link.byte_count for link in links)
finish_check([f"the tablet received {byte_count / 1e6:.0f} MB for a state of 20 MB"] if byte_count > 60e6 else [])
