#!/usr/bin/env python3
"""A new tablet with two relays lacks 80 blocks. Its connection to the first relay stalls at their pack, as after three lost retransmissions, and resumes
once the tablet has fetched them from the second relay, which takes about 2.5 s. With 120 further blocks, the tablet must receive at most
1.1 copies of each block, the limit of TestScenarioOnPacketLinks. Default settings. TEST_CONTROL=1 stalls no connection."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

BACKLOG_COUNT, LIVE_COUNT, MAX_COPIES = 80, 120, 1.1
# A handshake and the first control messages have fewer bytes, and the backlog has more.
STALL_AFTER_BYTES = 5000


class StallingLink(Link):
    """Holds the downstream bytes of a connection from stall_after_bytes on, until has_resumed is set."""

    def __init__(self, target: Node, stall_after_bytes: int):
        self.stall_after_bytes, self.has_stalled, self.has_resumed = stall_after_bytes, threading.Event(), threading.Event()
        self.has_resumed.set()
        super().__init__(target)

    def _forward(self, source: socket.socket, sink: socket.socket, downstream: bool) -> None:
        byte_count = 0
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 18):
                byte_count += len(data)
                if downstream and byte_count > self.stall_after_bytes and not self.has_resumed.is_set():
                    self.has_stalled.set()
                    self.has_resumed.wait()
                sink.sendall(data)
        self._close([source, sink])


def write_orders(first_index: int, count: int) -> None:
    relays[0].import_chain({"key": f"order/{index}", "value": make_random_text(80)} for index in range(first_index, first_index + count))


relays = start_relays(2)
first_link, second_link = StallingLink(relays[0], STALL_AFTER_BYTES), StallingLink(relays[1], 0)
write_orders(0, BACKLOG_COUNT)
wait_for_convergence(relays)
if not os.environ.get("TEST_CONTROL"):
    first_link.has_resumed.clear()
    second_link.has_resumed.clear()  # The first relay must get the first request.
tablet = Node("tablet", peers=[first_link, second_link])
require(os.environ.get("TEST_CONTROL") or first_link.has_stalled.wait(30), "set-up: the first relay has sent no pack")
second_link.has_resumed.set()
wait_until(lambda: tablet.get_status()["merged_blocks"] > BACKLOG_COUNT, 60, "the tablet has the backlog")
first_link.has_resumed.set()
poll_until(lambda: tablet.get_counter("blocks_duplicate") > 0, 2)
write_orders(BACKLOG_COUNT, LIVE_COUNT)
wait_for_convergence([*relays, tablet])
copy_count = tablet.get_counter("blocks_received") / (block_count := tablet.get_status()["merged_blocks"])
summary = f"the tablet has received {copy_count:.2f} copies of each of {block_count} blocks, expected at most {MAX_COPIES}"
log_message(summary)
finish_check([summary] if copy_count > MAX_COPIES else [])
