#!/usr/bin/env python3
"""Four tablets each write 1,000 orders offline, and reconnect at once through downlinks of 30 kB/s. A tablet must not report the health `current`
while it lacks over 500 blocks that its relay had 2 s earlier.
docs/api.md allows 500 blocks in flight, and a relay announces its blocks once a second.
Observed: a tablet reports `current`, with `lag_blocks` 0, while it lacks 900 to 2,200 such blocks. TEST_CONTROL=1 lets each tablet upload alone before all reconnect.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))
LINK_BYTES_PER_S, MAX_IN_FLIGHT_BLOCKS, ANNOUNCEMENT_DELAY_S = 30_000, 500, 2


def set_sync_mode(nodes, mode):
    for node in nodes:
        node.call("PUT", "/v1/sync-mode", json.dumps({"mode": mode}).encode())
    time.sleep(0.3)


def sample_current_tablets(relay, tablets):
    """Polls until convergence. Returns (missing block count, tablet name, lag_blocks) for each status with the health `current`."""
    deadline, relay_counts, samples = time.monotonic() + 120, [], []
    while not has_converged([relay, *tablets]):
        require(time.monotonic() < deadline, "set-up: the fleet has not converged after 120 s")
        relay_count = relay.get_status()["merged_blocks"]
        relay_counts.append((time.monotonic(), relay_count))
        earlier_count = max((count for sample_time, count in relay_counts if sample_time <= time.monotonic() - ANNOUNCEMENT_DELAY_S), default=0)
        for status in (tablet.get_status() for tablet in tablets):
            if status["health"]["code"] == "current":
                samples.append((earlier_count - status["merged_blocks"], status["name"], status["lag_blocks"]))
        time.sleep(0.05)
    return samples


relay, = start_relays(1)
tablets = [Node(f"tablet-{index}", peers=[Link(relay, LINK_BYTES_PER_S)]) for index in range(4)]
wait_for_convergence([relay, *tablets])
set_sync_mode(tablets, "off")
for index, tablet in enumerate(tablets):
    tablet.import_chain(generate_orders(1000, index + 1))
    if IS_CONTROL:
        set_sync_mode([tablet], "full")
        wait_for_convergence([relay, tablet])
        set_sync_mode([tablet], "off")
set_sync_mode(tablets, "full")
missing_count, name, lag_blocks = max(sample_current_tablets(relay, tablets), default=(0, "", 0))
finish_check([f"{name} reported current, with lag_blocks {lag_blocks}, while it lacked {missing_count} blocks that the relay had {ANNOUNCEMENT_DELAY_S} s earlier"]
             if missing_count > MAX_IN_FLIGHT_BLOCKS else [])
