#!/usr/bin/env python3
"""A returning tablet with two relays must receive one value of 90 kB about once, and within 60 s, on a lossless link of 2 kB/s that both connections share.

The value takes 45 s. Observed: the first fragment takes longer than the stall timeout, so the tablet also requests the value from its other relay.
TEST_CONTROL=1 gives the tablet one relay.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
RATE_BYTES_PER_S, VALUE_BYTES = 2_000, 90_000


class SharedLink(Link):
    """All instances together forward RATE_BYTES_PER_S downstream."""
    mutex, next_send = threading.Lock(), 0

    def _forward(self, source: socket.socket, sink: socket.socket, downstream: bool) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1400):
                if downstream:
                    with SharedLink.mutex:
                        send_time = SharedLink.next_send = max(SharedLink.next_send, time.monotonic() - 0.05) + len(data) / RATE_BYTES_PER_S
                        self.byte_count += len(data)
                    time.sleep(max(0, send_time - time.monotonic()))
                sink.sendall(data)
        self._close([source, sink])


relays = start_relays(2)
links = [SharedLink(relay) for relay in relays[:1 if IS_CONTROL else 2]]
tablet = Node("tablet", peers=links)
wait_for_convergence([*relays, tablet])
stop_node(tablet)
relays[0].call("PUT", "/v1/kv/photo", os.urandom(VALUE_BYTES))
wait_for_convergence(relays)
for link in links:
    link.byte_count = 0
tablet.start()
start_time = time.monotonic()
while poll_until(lambda: tablet.send("GET", "/v1/kv/photo")[0] == 200, 4) is None:
    log_message("bytes from each relay:", [link.byte_count for link in links])
    require(time.monotonic() - start_time < 150, "set-up: the download has not ended")
elapsed_s, copy_count = time.monotonic() - start_time, sum(link.byte_count for link in links) / VALUE_BYTES
summary = f"the tablet received {copy_count:.2f} copies of the value in {elapsed_s:.0f} s"
log_message(summary)
finish_check([summary] if copy_count > 1.2 else [])
