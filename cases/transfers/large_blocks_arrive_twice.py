#!/usr/bin/env python3
"""A tablet with two relays must receive one value of 1 MB about once, and within 60 s, on a lossless link of 200 kbit/s that both connections share.

TEST_CONTROL=1 writes the same bytes as values of 16 KiB.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
RATE_BYTES_PER_S = int(os.environ.get("RATE_BYTES_PER_S", 25_000))
VALUES_PER_BATCH = int(os.environ.get("VALUES_PER_BATCH", 1))
BATCH_COUNT = int(os.environ.get("BATCH_COUNT", 1))
BACKLOG_BYTES = BATCH_COUNT * VALUES_PER_BATCH * 1_000_000


class SharedLink(Link):
    """All instances together forward RATE_BYTES_PER_S downstream."""
    mutex, next_send = threading.Lock(), 0

    def _forward(self, source, sink, downstream):
        with contextlib.suppress(OSError):
            while data := source.recv(4096):
                if downstream:
                    with SharedLink.mutex:
                        send_time = SharedLink.next_send = max(SharedLink.next_send, time.monotonic() - 0.05) + len(data) / RATE_BYTES_PER_S
                        self.byte_count += len(data)
                    time.sleep(max(0, send_time - time.monotonic()))
                sink.sendall(data)
        self._close([source, sink])


relays = start_relays(2)
links = [SharedLink(relay) for relay in relays]
tablet = Node("tablet", peers=links)
wait_for_convergence([*relays, tablet])
stop_node(tablet)
if IS_CONTROL:
    write_overwrites(relays[0], BACKLOG_BYTES, 16 << 10, key_count=10_000)
else:
    for batch in range(BATCH_COUNT):
        operations = [{"key": f"photo/{batch}/{index}", "value_base64": base64.b64encode(os.urandom(1_000_000)).decode()} for index in range(VALUES_PER_BATCH)]
        relays[0].call("POST", "/v1/batch", json.dumps({"operations": operations}).encode())
wait_for_convergence(relays)
tablet.start()
elapsed_s = poll_until(lambda: has_converged([*relays, tablet]), 200)
copy_count = sum(link.byte_count for link in links) / BACKLOG_BYTES
log_message(f"elapsed: {elapsed_s}, copies: {copy_count:.2f}, bytes: {[link.byte_count for link in links]},", describe_node(tablet))
failures = [f"the tablet received {copy_count:.2f} copies of the backlog"] if copy_count > 1.2 else []
if elapsed_s is None or elapsed_s > 60:
    failures.append(f"convergence took {'over 200' if elapsed_s is None else round(elapsed_s)} s for a backlog of {BACKLOG_BYTES / RATE_BYTES_PER_S:.0f} s")
finish_check(failures)
