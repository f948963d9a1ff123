#!/usr/bin/env python3
"""A tablet must receive at most 1.1 times the bytes per block when the branches of five writers arrive late, after a fetch failure.

Over links with a round trip of 170 ms, 15 tablets write 200 times a second, and five others 40 times. Two fleets get the same writes.
In the second fleet, the first block of each of the five is unreadable until the load has ended. No block arrives twice.
With TEST_CONTROL=1 those blocks are readable.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
import queue
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))
LOAD_DURATION_S, MAX_BYTE_RATIO, ROUND_TRIP_S = 40, 1.1, 0.17


class DelayedLink(Link):
    """A Link that delays each direction by half of ROUND_TRIP_S."""

    def _forward(self, source, sink, downstream):
        chunks = queue.SimpleQueue()

        def send_chunks():
            with contextlib.suppress(OSError):
                for deadline, data in iter(chunks.get, None):
                    time.sleep(max(0, deadline - time.monotonic()))
                    sink.sendall(data)
            self._close([source, sink])

        threading.Thread(target=send_chunks, daemon=True).start()
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 18):
                chunks.put((time.monotonic() + ROUND_TRIP_S / 2, data))
        chunks.put(None)


def write_statuses(node, writes_per_second, seed):
    generator, deadline = random.Random(seed), time.monotonic()
    for index in range(int(writes_per_second * LOAD_DURATION_S)):
        deadline += generator.expovariate(writes_per_second)
        time.sleep(max(0, deadline - time.monotonic()))
        node.put(f"order/{seed:02d}{index:05d}/status", generator.choice(["open", "assigned", "done"]))


def measure_fleet(prefix, withholds_blocks):
    """Starts a fleet, and returns the bytes that its reader has received per block."""
    relay = Node(f"{prefix}-relay", "relay", initialize=True)
    late_link, link = DelayedLink(relay), DelayedLink(relay)
    reader = Node(f"{prefix}-reader", peers=[link])
    late_writers = [Node(f"{prefix}-late-writer-{index}", peers=[late_link]) for index in range(5)]
    writers = [Node(f"{prefix}-writer-{index}", peers=[link]) for index in range(15)]
    nodes = [relay, reader, *late_writers, *writers]
    wait_for_convergence(nodes)
    late_link.set_enabled(False)
    for writer in late_writers:
        cid = writer.put(writer.name, "x")["block"]
        if withholds_blocks:
            writer.set_faults(withhold=[cid], mode="error")
    late_link.set_enabled(True)
    wait_until(lambda: sum(peer["connected"] for peer in relay.get_status()["peers"]) == len(nodes) - 1, 30, "set-up: the late writers reconnect")
    before = reader.get_status()["counters"]
    rates = [(writer, 40 / len(late_writers)) for writer in late_writers] + [(writer, 200 / len(writers)) for writer in writers]
    threads = [threading.Thread(target=write_statuses, args=(node, rate, index)) for index, (node, rate) in enumerate(rates)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    for writer in late_writers:
        writer.set_faults()
    wait_for_convergence(nodes)
    after = reader.get_status()["counters"]
    byte_count, block_count, duplicate_count = (after[name] - before[name] for name in ("bytes_received", "blocks_merged", "blocks_duplicate"))
    log_message(f"fleet {prefix}: {byte_count} B for {block_count} blocks, {duplicate_count} duplicates")
    return byte_count / block_count


set_up()
baseline_bytes = measure_fleet("a", False)
ratio = measure_fleet("b", not IS_CONTROL) / baseline_bytes
log_message(f"ratio {ratio:.2f}")
finish_check([f"the reader received {ratio:.2f} times the bytes per block, limit {MAX_BYTE_RATIO}"] if ratio > MAX_BYTE_RATIO else [])
