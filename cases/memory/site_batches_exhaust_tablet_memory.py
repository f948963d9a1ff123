#!/usr/bin/env python3
"""Eleven tablets without a relay must exchange legal batches of 4 MB within 256 MiB of memory each.

Each writes six batches of four photos offline. They then connect to one tablet, which so has the ten connections that docs/membership.md allows.
The peak grows with the core count. TEST_CONTROL=1 writes the same bytes as values of 64 KiB, one per block.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
PEER_COUNT = int(os.environ.get("PEER_COUNT", 10))
BATCH_COUNT = 6


def set_sync_mode(node, mode):
    node.call("PUT", "/v1/sync-mode", json.dumps({"mode": mode}).encode())


def has_exited(node):
    return node.process.poll() is not None


def check_finished():
    for tablet in tablets:
        with contextlib.suppress(StopIteration, OSError):
            peak_rss_mib[tablet.name] = tablet.get_peak_rss_mib()
    return any(map(has_exited, tablets)) or has_converged(tablets)


relay, = start_relays(1)
seed_tablet = Node("seed-tablet", peers=[relay], memory_limit_bytes=TABLET_MEMORY_BYTES)
writers = [Node(f"tablet-{index}", peers=[seed_tablet], memory_limit_bytes=TABLET_MEMORY_BYTES) for index in range(PEER_COUNT)]
tablets, peak_rss_mib = [seed_tablet, *writers], {}
wait_for_convergence([relay, *tablets])
stop_node(relay)
for writer in writers:
    set_sync_mode(writer, "off")
for writer in writers:
    if IS_CONTROL:
        write_overwrites(writer, BATCH_COUNT * 4_000_000, key_count=64, prefix=writer.name + "/")
        continue
    for _ in range(BATCH_COUNT):
        operations = [{"key": f"{writer.name}/{index}", "value_base64": base64.b64encode(os.urandom(1_000_000)).decode()} for index in range(4)]
        writer.call("POST", "/v1/batch", json.dumps({"operations": operations}).encode())
for writer in writers:
    set_sync_mode(writer, "full")
elapsed_s = poll_until(check_finished, 180, 0.05)
log_message("elapsed:", elapsed_s, "peak RSS in MiB:", {name: round(size) for name, size in peak_rss_mib.items()})
failures = [f"{tablet.name} exited with {tablet.process.returncode}, after {count_oom_kills(tablet)} OOM kills" for tablet in tablets if has_exited(tablet)]
failures += [f"{name} reached an RSS of {size:.0f} MiB" for name, size in peak_rss_mib.items() if size > 256]
finish_check(failures + (["no convergence within 180 s"] if elapsed_s is None else []))
