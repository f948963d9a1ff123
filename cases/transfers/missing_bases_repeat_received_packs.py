#!/usr/bin/env python3
"""A tablet that joined by a snapshot edits 1% of 100,000 orders offline, and its relay edits each order once.
On a faultless link of 5 Mbit/s, the tablet must receive those 2.4 MB once, and converge within 60 s.

Observed: it repeatedly closes its connection, and discards the packs that it has received. TEST_CONTROL=1 lets the tablet write other keys.
"""
from collections.abc import Iterable
import os, queue, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
RATE_BYTES_PER_S, ONE_WAY_DELAY_S = 625_000, 0.02
BACKLOG_BYTES, MAX_COPY_COUNT = 2_400_000, 1.2
ORDERS = list(generate_orders(100_000, 1))


class DelayedLink(Link):
    """A Link with ONE_WAY_DELAY_S, whose rate applies to both directions."""

    def _forward(self, source: socket.socket, sink: socket.socket, downstream: bool) -> None:
        segments, next_send = queue.SimpleQueue(), 0.0

        def deliver_segments() -> None:
            with contextlib.suppress(OSError):
                for deadline, data in iter(segments.get, None):
                    time.sleep(max(0, deadline - time.monotonic()))
                    sink.sendall(data)
                    self.byte_count += len(data) if downstream else 0
            self._close([source, sink])

        threading.Thread(target=deliver_segments, daemon=True).start()
        with contextlib.suppress(OSError):
            while data := source.recv(16384):
                if self.rate:
                    next_send = max(next_send, time.monotonic() - 0.02) + len(data) / self.rate
                    time.sleep(max(0, next_send - time.monotonic()))
                segments.put((time.monotonic() + ONE_WAY_DELAY_S, data))
        segments.put(None)


def import_orders(node: Node, orders: Iterable[dict], batch_size: int, signature_bytes: int, key_prefix: str = "") -> None:
    def encode_line(order: dict) -> str:
        value = {**json.loads(order["value"]), "signature": os.urandom(signature_bytes).hex()}
        return json.dumps({"key": key_prefix + order["key"], "value": json.dumps(value, separators=(",", ":"))})
    node.call("POST", f"/v1/import?batch_size={batch_size}", "\n".join(map(encode_line, orders)).encode())


relay, = start_relays(1)
import_orders(relay, ORDERS, 1000, 0)
write_overwrites(relay, 40 << 20)
link = DelayedLink(relay)
tablet = Node("tablet", peers=[link])
require(poll_until(lambda: has_converged([relay, tablet]), 60) is not None, "set-up: the tablet has not joined")
require(tablet.get_counter("snapshots_installed") == 1, "set-up: the tablet has joined without a snapshot")

link.set_enabled(False)
import_orders(tablet, random.Random(1).sample(ORDERS, 1000), 1, 1, "other/" if IS_CONTROL else "")
for index in range(40):  # These compressible writes make the store remove the superseded values.
    tablet.put(f"padding/{index}", "x" * 1_000_000)
import_orders(relay, ORDERS, 1, 16)
time.sleep(8)

link.byte_count, link.rate, link.sockets = 0, RATE_BYTES_PER_S, []
link.set_enabled(True)
tablet.call("POST", "/v1/network-changed")
elapsed_s = poll_until(lambda: has_converged([relay, tablet]), 150) or float("inf")
result = f"the tablet received {link.byte_count / 1e6:.1f} MB over {len(link.sockets) // 2} connections, and converged after {elapsed_s:.0f} s"
log_message(result)
is_within_limits = elapsed_s <= 60 and link.byte_count <= MAX_COPY_COUNT * BACKLOG_BYTES
finish_check([] if is_within_limits else [f"{result}; expected at most {MAX_COPY_COUNT * BACKLOG_BYTES / 1e6:.1f} MB and 60 s"])
