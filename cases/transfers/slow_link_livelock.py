#!/usr/bin/env python3
"""A 20 kB value must cross a lossless link of 2,000 B/s (10 s of transfer) within 60 s, in each direction."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from fleet import *


class SmoothLink(Link):
    """Forwards 500 bytes at a time in both directions, so a receiver is never without bytes for more than 0.25 s."""

    def _forward(self, source, sink, downstream):
        with contextlib.suppress(OSError):
            while data := source.recv(500):
                time.sleep(len(data) / self.rate)
                sink.sendall(data)
                self.byte_count += len(data)
        self._close([source, sink])


set_up()
transfers = []
for direction in "download", "upload":
    relay = Node(f"{direction}-relay", "relay", initialize=True)
    link = SmoothLink(relay, 2000)
    tablet = Node(f"{direction}-tablet", peers=[link])
    wait_for_convergence([relay, tablet])
    transfers.append((direction, link, *((relay, tablet) if direction == "download" else (tablet, relay))))
for _, _, writer, _ in transfers:
    writer.call("PUT", "/v1/kv/photo", os.urandom(20000))
    writer.put("later", "done")
start = time.monotonic()
while (pending := [t for t in transfers if t[3].get("later")[0] != 200]) and time.monotonic() - start < 60:
    time.sleep(0.5)
require(not pending, "; ".join(f"{direction} incomplete after 60 s, {link.byte_count} bytes, {len(link.sockets) // 2} connections"
                               for direction, link, _, _ in pending))
print(f"{time.monotonic() - start:.1f} s")
