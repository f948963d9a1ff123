#!/usr/bin/env python3
"""A tablet, the carrier, takes two overwrites as state from a writer that is then switched off. It overwrites one of those keys again.
A neighbour overwrites the other one, and the carrier overwrites that too. No relay has any of this. One bit flips in the carrier's index,
in an unrelated value, and the carrier returns to its relay on a link with a round trip of 300 ms.

Expected: the rebuilt carrier shows what it had shown, without a conflict and without lost_writes, also once the writer has returned.
TEST_CONTROL=1 flips no bit.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
import queue

IS_CONTROL, FLAGS = os.environ.get("TEST_CONTROL") == "1", ["--snapshot-min-bytes", "100000"]


class DelayedLink(Link):
    """Delays each direction by half of round_trip_s."""
    round_trip_s = 0

    def _forward(self, source: socket.socket, sink: socket.socket, downstream: bool) -> None:
        chunks = queue.SimpleQueue()
        threading.Thread(target=self._send_chunks, args=(chunks, source, sink), daemon=True).start()
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 18):
                chunks.put((time.monotonic() + self.round_trip_s / 2, data))
        chunks.put(None)

    def _send_chunks(self, chunks: queue.SimpleQueue, source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            for due_time, data in iter(chunks.get, None):
                time.sleep(max(0, due_time - time.monotonic()))
                sink.sendall(data)
        self._close([source, sink])


def scan_orders(node: Node) -> list[dict]:
    status, content, _ = node.send("GET", "/v1/kv?prefix=orders/")
    return [json.loads(line) for line in content.splitlines()] if status == 200 else [{"status": status}]


relay, = start_relays(1, flags=FLAGS)
carrier_link, writer_link = DelayedLink(relay), Link(relay)
carrier = Node("carrier", peers=[carrier_link], flags=FLAGS)
for key in ("orders/1", "orders/2"):
    relay.put(key, "open")
wait_for_convergence([relay, carrier])
carrier_link.set_enabled(False)

unrelated_value = make_random_text(6000)
relay.put("padding", make_random_text(9000))  # It keeps the orders out of the damaged block of the index.
relay.put("unrelated", unrelated_value)
write_overwrites(relay, 7 << 20, key_count=2)
writer = Node("writer", peers=[writer_link], flags=FLAGS)
wait_for_convergence([relay, writer])
writer_link.set_enabled(False)
for key in ("orders/1", "orders/2"):
    writer.put(key, "assigned")
stop_node(writer)
writer.peers = [carrier.port]
writer.start()
wait_for_convergence([writer, carrier])
require(carrier.get_counter("snapshots_installed") > 0, "set-up: the carrier has taken no snapshot")
stop_node(writer)
neighbour = Node("neighbour", peers=[carrier], flags=FLAGS)
wait_for_convergence([neighbour, carrier])
neighbour.put("orders/2", "on site")
wait_for_convergence([neighbour, carrier])
stop_node(neighbour)
for key in ("orders/1", "orders/2"):
    carrier.put(key, "completed")
shown_orders = scan_orders(carrier)
for index in range(10):
    relay.put(f"later/{index}", "x")

stop_node(carrier)
marker, damaged_count = unrelated_value[3000:3032].encode(), 0
for path in [] if IS_CONTROL else glob.glob(f"{carrier.data_directory}/index/*.sst"):
    with open(path, "r+b") as file:
        if (offset := file.read().find(marker)) >= 0:
            damaged_count += os.pwrite(file.fileno(), bytes([marker[0] ^ 1]), offset)
require(IS_CONTROL or damaged_count > 0, "set-up: no index table has the unrelated value")
carrier.start()
carrier.get("unrelated")
carrier_link.round_trip_s = 0.3
carrier_link.set_enabled(True)
wait_until(lambda: has_converged([relay, carrier]) and carrier.get("unrelated")[0] == 200, 90, "the rebuild of the carrier")
failures = [] if (orders := scan_orders(carrier)) == shown_orders else [f"the rebuilt carrier shows {orders}, expected {shown_orders}"]
if carrier.get_status()["health"]["code"] == "lost_writes":
    failures.append("the carrier reports lost_writes, but has every write")
writer.start()
wait_for_convergence([relay, carrier, writer])
if (orders := scan_orders(relay)) != shown_orders:
    failures.append(f"after the writer's return the relay shows {orders}, expected {shown_orders}")
finish_check(failures)
