#!/usr/bin/env python3
"""The index of a tablet, the carrier, has the only copy of a confirmed write, and one flipped bit in the value of an unrelated key.
The carrier returns to its relay on a link with a round trip of 300 ms. Within 60 s, both must serve the write.

The carrier took the write as state from the writer, which was then wiped. Default settings.
This is rebuild_discards_state_that_peer_lacks with that round trip. TEST_CONTROL=1 flips no bit.
"""
import glob, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
import queue

ROUND_TRIP_S = 0.3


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


def flip_bit_in_index(node: Node, marker: bytes) -> int:
    """Returns the count of the index tables in which it has damaged marker."""
    damaged_count = 0
    for path in glob.glob(f"{node.data_directory}/index/*.sst"):
        with open(path, "r+b") as file:
            if (offset := file.read().find(marker)) >= 0:
                os.pwrite(file.fileno(), bytes([marker[0] ^ 1]), offset)
                damaged_count += 1
    return damaged_count


relay = start_relays(1)[0]
carrier_link, writer_link = DelayedLink(relay), Link(relay)
carrier = Node("carrier", peers=[carrier_link])
unrelated_value = make_random_text(2000)
relay.put("unrelated", unrelated_value)
write_overwrites(relay, 8 << 20)
wait_for_convergence([relay, carrier])
carrier_link.set_enabled(False)

write_overwrites(relay, 40 << 20)
writer = Node("writer", peers=[writer_link])
wait_for_convergence([relay, writer])
require(writer.get_counter("snapshots_installed") > 0, "set-up: the writer has not joined by snapshot")
writer_link.set_enabled(False)
writer.put("order", "completed")
stop_node(writer)
writer.peers = [carrier.port]
writer.start()
wait_for_convergence([writer, carrier])
require(carrier.get("order") == (200, "completed"), "set-up: the carrier lacks the write")
wipe_node(writer)
for index in range(10):
    relay.put(f"later/{index}", "x")

if not os.environ.get("TEST_CONTROL"):
    stop_node(carrier)
    require(flip_bit_in_index(carrier, unrelated_value[1000:1032].encode()) == 1, "set-up: the unrelated value is not in exactly one index table")
    carrier.start()
carrier.get("unrelated")
carrier_link.round_trip_s = ROUND_TRIP_S
carrier_link.set_enabled(True)
poll_until(lambda: has_converged([relay, carrier]) and relay.get("order")[0] == 200, 60)
log_message(describe_node(carrier))
answers = {node.name: node.get("order") for node in (carrier, relay)}
is_served = set(answers.values()) == {(200, "completed")}
finish_check([] if is_served else [f"after 60 s the reads of the confirmed write give {answers}, expected 200; the carrier awaits {carrier.get_status()['awaited_devices']}"])
