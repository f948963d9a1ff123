#!/usr/bin/env python3
"""A tablet that joined by a snapshot edits 9,000 orders offline, and saves 8 MB of photos. While it uploads at 1 Mbit/s with a round trip of 0.6 s,
its relay edits those orders at 150 a second. They must converge within 60 s after the last write.

Observed: each small pack takes a round trip, since over 64 KiB wait. TEST_CONTROL=1 lets the tablet write other keys.
"""
from collections.abc import Iterable
import os, queue, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
RATE_BYTES_PER_S, ONE_WAY_DELAY_S = 125_000, 0.3
WRITE_RATE, WRITE_DURATION_S = 150, 60
ORDERS = list(generate_orders(9000, 1))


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
import_orders(relay, ORDERS[:3800], 1, 1)  # The first blocks of a segment decide whether it uses edits.
link = DelayedLink(relay)
tablet = Node("tablet", peers=[link])
require(poll_until(lambda: has_converged([relay, tablet]), 60) is not None, "set-up: the tablet has not joined")
require(tablet.get_counter("snapshots_installed") == 1, "set-up: the tablet has joined without a snapshot")

link.set_enabled(False)
write_overwrites(tablet, 8 << 20, prefix="photo/", key_count=128)
import_orders(tablet, ORDERS, 1, 1, "other/" if IS_CONTROL else "")
for index in range(40):  # These compressible writes make the store remove the superseded values.
    tablet.put(f"padding/{index}", "x" * 1_000_000)
time.sleep(8)

link.byte_count, link.rate, link.sockets = 0, RATE_BYTES_PER_S, []
link.set_enabled(True)
tablet.call("POST", "/v1/network-changed")
start_time = time.monotonic()
for index, order in enumerate(ORDERS[:WRITE_RATE * WRITE_DURATION_S]):
    time.sleep(max(0, start_time + index / WRITE_RATE - time.monotonic()))
    import_orders(relay, [order], 1, 64)
log_message("the writes have ended")
elapsed_s = poll_until(lambda: has_converged([relay, tablet]), 100)
log_message("convergence:", elapsed_s, "bytes:", link.byte_count, "connections:", len(link.sockets) // 2, describe_node(relay), describe_node(tablet))
finish_check([f"convergence took {'over 100' if elapsed_s is None else round(elapsed_s)} s, expected at most 60 s"] if elapsed_s is None or elapsed_s > 60 else [])
