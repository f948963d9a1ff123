#!/usr/bin/env python3
"""Twenty tablets each upload one value of 1 MB to their relay, which restarts when 80% has arrived. Each upload must resume from its saved offset.

Observed: the relay offers every tablet the same few partial files, so the others send their whole block again. TEST_CONTROL=1 cuts the connections instead of restarting the relay.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
TABLET_COUNT, VALUE_BYTES, RATE_BYTES_PER_S = 20, 1_000_000, 50_000


class SlowUplink(Link):
    """Forwards RATE_BYTES_PER_S upstream on each connection, and never cuts one."""

    def _forward(self, source: socket.socket, sink: socket.socket, downstream: bool) -> None:
        next_send = time.monotonic()
        with contextlib.suppress(OSError):
            while data := source.recv(8192):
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
    tablet.call("PUT", "/v1/kv/photo/" + tablet.name, os.urandom(VALUE_BYTES))
initial_block_count, link.byte_count = relay.get_status()["merged_blocks"], 0
for tablet in tablets:
    set_sync_mode(tablet, "upload_only")  # The downloads would only load the test machine.
wait_until(lambda: link.byte_count > 0.8 * TABLET_COUNT * VALUE_BYTES, 60, "set-up: 80% of the uploads")
link.set_enabled(False)
time.sleep(1)
if not IS_CONTROL:
    stop_node(relay)
    relay.start()
link.set_enabled(True)
wait_until(lambda: count_uploaded() == TABLET_COUNT, 90, "set-up: the uploads", 0.5)
copy_count = link.byte_count / (TABLET_COUNT * VALUE_BYTES)
log_message(f"copies: {copy_count:.2f}")
finish_check([f"the tablets sent {copy_count:.2f} times the bytes of their values"] if copy_count > 1.2 else [])
