#!/usr/bin/env python3
"""A returning tablet with two relays must receive one value of 1 MB about once, although its upstream's connection stalls in the first fragment.

The stall ends once the other relay sends the value. TEST_CONTROL=1 stalls after several fragments.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

STALL_OFFSET_BYTES = 40_000 if os.environ.get("TEST_CONTROL") == "1" else 7_000
RATE_BYTES_PER_S, VALUE_BYTES = 100_000, 1_000_000


class StallingLink(Link):
    """While is_armed, the first instance to forward STALL_OFFSET_BYTES downstream waits until another has too."""
    is_armed, barrier = False, threading.Barrier(2)

    def _forward(self, source: socket.socket, sink: socket.socket, downstream: bool) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1000):
                if downstream:
                    if self.is_armed and self.byte_count >= STALL_OFFSET_BYTES:
                        self.is_armed = False
                        self.barrier.wait()
                    self.byte_count += len(data)
                    time.sleep(len(data) / RATE_BYTES_PER_S)
                sink.sendall(data)
        self._close([source, sink])


relays = start_relays(2)
links = [StallingLink(relay) for relay in relays]
tablet = Node("tablet", peers=links)
wait_for_convergence([*relays, tablet])
stop_node(tablet)
relays[0].call("PUT", "/v1/kv/photo", os.urandom(VALUE_BYTES))
wait_for_convergence(relays)
for link in links:
    link.byte_count, link.is_armed = 0, True
tablet.start()
wait_for_convergence([*relays, tablet])
require(not any(link.is_armed for link in links), "set-up: the tablet did not turn to its other relay")
copy_count = sum(link.byte_count for link in links) / VALUE_BYTES
log_message(f"copies: {copy_count:.2f}")
finish_check([f"the tablet received {copy_count:.2f} copies of the value"] if copy_count > 1.1 else [])
