#!/usr/bin/env python3
"""A download must finish although its sender keeps changing, also in a dataset with a block of the first release.

Two relays have 2 million orders and one such block. A new tablet downloads the snapshot. Once it has 75%, the tablet reaches
one relay at a time: after the 5 s for which it awaits the previous one, it has the other for 2 s. A relay gets one write before each change.
Expected: the tablet is ready within 14 changes.
TEST_CONTROL=1 omits the block of the first release.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))
KEY_COUNT, CHANGE_INTERVAL_S, MAX_CHANGE_COUNT = 2_000_000, 7, 14


def is_ready():
    return tablet.get_status()["state"] == "ready"


relays = start_relays(2, flags=["--snapshot-min-bytes", "1"])
values = [json.dumps(order["value"]) for order in generate_orders(20_011, 1)]
for first in range(0, KEY_COUNT, 100_000):
    lines = (f'{{"key":"orders/{number:08d}","value":{values[number * 7919 % len(values)]}}}\n' for number in range(first, first + 100_000))
    relays[0].call("POST", "/v1/import?batch_size=10000", "".join(lines).encode())
write_overwrites(relays[0], 96 << 20, 1 << 20, 1)  # This makes a snapshot cheaper than the blocks.
relays[0].delete("churn/000000")
if not IS_CONTROL:
    import_concurrent_writes(relays[0], [("old-van", "notes/1", b"written by the first release")])
wait_for_convergence(relays, 120)

links = [Link(relay) for relay in relays]
links[1].set_enabled(False)
tablet = Node("tablet", peers=links)
require(poll_until(lambda: tablet.get_status().get("progress", 0) > 0.75 or is_ready(), 180, 0.02) is not None and not is_ready(), "set-up: no download was observed")
start_cpu_s = tablet.get_cpu_seconds()
for change_count in range(1, MAX_CHANGE_COUNT + 1):
    links[0].set_enabled(False)
    relays[0].put("clock", str(change_count))
    links.reverse()
    links[0].set_enabled(True)
    tablet.call("POST", "/v1/network-changed")
    if poll_until(is_ready, CHANGE_INTERVAL_S) is not None:
        break
    status = tablet.get_status()
    log_message(f"change {change_count}: {status.get('snapshot_bytes')} bytes saved, {tablet.get_cpu_seconds() - start_cpu_s:.0f} s of CPU time")
    if status.get("snapshot_installing"):
        poll_until(is_ready, 120)
        break
summary = (f"the tablet is {tablet.get_status()['state']} after {change_count} changes of its sender and {tablet.get_cpu_seconds() - start_cpu_s:.0f} s of CPU time, "
           f"expected ready within {MAX_CHANGE_COUNT} changes")
log_message(summary)
finish_check([] if is_ready() else [summary])
