#!/usr/bin/env python3
"""A hundred tablets each upload one batch of 4 MB to their relay at the same time, on lossless links of 110 kB/s. Each batch must arrive once, and within 60 s.

One upload takes 37 s. Observed: the relay evicts the partial files of uploads that are still running, then closes their connections, and they start again from byte 0.
TEST_CONTROL=1 has sixty tablets, whose partial files fit the limit of 256 MiB.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

TABLET_COUNT = 60 if os.environ.get("TEST_CONTROL") == "1" else 100
BATCH_BYTES, RATE_BYTES_PER_S = 4_000_000, 110_000


class SlowUplink(Link):
    """Forwards RATE_BYTES_PER_S upstream on each connection, and never cuts one."""
    connection_count = 0

    def _forward(self, source: socket.socket, sink: socket.socket, downstream: bool) -> None:
        next_send = time.monotonic()
        self.connection_count += not downstream
        with contextlib.suppress(OSError):
            while data := source.recv(32768):
                if not downstream:
                    next_send = max(next_send, time.monotonic() - 0.2) + len(data) / RATE_BYTES_PER_S
                    time.sleep(max(0, next_send - time.monotonic()))
                    self.byte_count += len(data)
                sink.sendall(data)
        self._close([source, sink])


def set_sync_mode(node: Node, mode: str) -> None:
    node.call("PUT", "/v1/sync-mode", json.dumps({"mode": mode}).encode())


def count_uploaded() -> int:
    return relay.get_status()["merged_blocks"] - initial_block_count


relay, = start_relays(1)
link = SlowUplink(relay)
tablets = [Node(f"tablet-{index}", peers=[link]) for index in range(TABLET_COUNT)]
wait_for_convergence([relay, *tablets])
for tablet in tablets:
    set_sync_mode(tablet, "off")
    operations = [{"key": f"{tablet.name}/{index}", "value_base64": base64.b64encode(os.urandom(BATCH_BYTES // 4)).decode()} for index in range(4)]
    tablet.call("POST", "/v1/batch", json.dumps({"operations": operations}).encode())
initial_block_count, link.byte_count, link.connection_count = relay.get_status()["merged_blocks"], 0, 0
for tablet in tablets:
    set_sync_mode(tablet, "upload_only")  # The downloads would only load the test machine.
elapsed_s = poll_until(lambda: count_uploaded() == TABLET_COUNT, 110, 1)
copy_count = link.byte_count / (TABLET_COUNT * BATCH_BYTES)
summary = f"{count_uploaded()} of {TABLET_COUNT} uploads took {elapsed_s or 110:.0f} s, {link.connection_count} connections and {copy_count:.2f} times their bytes"
log_message(summary)
finish_check([summary] if copy_count > 1.1 else [])
