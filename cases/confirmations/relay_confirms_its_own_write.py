#!/usr/bin/env python3
"""On a relay, wait=relay succeeds only after another relay has saved the write. The link between two relays is down, and the writer reaches the
other relay through a tablet, over a link with a delay of 1 s each way. A second tablet is connected to the writer and to that tablet. The other
relay is killed, and then the writer gets a put with wait=relay. It must answer 504. TEST_CONTROL=1 has no delay on the link."""
import os, queue, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *


class DelayedLink(Link):
    delay_s = 0 if os.environ.get("TEST_CONTROL") == "1" else 1

    def _forward(self, source, sink, _downstream):
        chunks = queue.SimpleQueue()
        threading.Thread(target=self._deliver_chunks, args=(chunks, source, sink), daemon=True).start()
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                chunks.put((time.monotonic() + self.delay_s, data))
        chunks.put(None)

    def _deliver_chunks(self, chunks, source, sink):
        with contextlib.suppress(OSError):
            for delivery_time, data in iter(chunks.get, None):
                time.sleep(max(0, delivery_time - time.monotonic()))
                sink.sendall(data)
        self._close([source, sink])


def get_source_name(node):
    return next((peer["name"] for peer in node.get_status()["peers"] if peer.get("relation") == "source"), None)


first_relay, = start_relays(1)
relay_link = Link(first_relay)
second_relay = Node("relay-1", "relay", peers=[relay_link])
wait_for_convergence([first_relay, second_relay])
writer, other = (first_relay, second_relay) if get_source_name(first_relay) else (second_relay, first_relay)
remote_tablet = Node("remote-tablet", peers=[other, DelayedLink(writer)])
local_tablet = Node("local-tablet", peers=[writer, remote_tablet])
wait_for_convergence([writer, other, remote_tablet, local_tablet])
relay_link.set_enabled(False)

poll_until(lambda: get_source_name(writer) == remote_tablet.name, 60)
time.sleep(3)
log_message(f"the source of {writer.name} is {get_source_name(writer)}")
other.kill()
status, content, _ = writer.send("PUT", "/v1/kv/orders/1042/signature?wait=relay&timeout=15", b"signed")
require(status in (200, 504), f"set-up: the put returned {status}: {content[:100]}")
finish_check([f"{writer.name} answered 200 to wait=relay, although {other.name}, the only other relay, was killed before the write"] if status == 200 else [])
