#!/usr/bin/env python3
"""The relay receives a tablet's write, and the link fails before the confirmation. Damage on the tablet then destroys its next write, and a block of the relay that precedes both.
Once the tablet has reported the loss and has converged with the relay, unreplicated_blocks must return to 0.

TEST_CONTROL=1 lets the confirmation arrive."""
import glob, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

PHOTO_BYTES = 300_000


class UploadOnlyLink(Link):
    """Drops all downstream data once upload_limit bytes have gone upstream."""
    upload_limit, upload_bytes = float("inf"), 0

    def _forward(self, source: socket.socket, sink: socket.socket, downstream: bool) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(16384):
                self.upload_bytes += 0 if downstream else len(data)
                if not downstream or self.upload_bytes < self.upload_limit:
                    sink.sendall(data)
        self._close([source, sink])


def damage_all_copies(node: Node, marker: bytes) -> int:
    """Flips one bit in each instance of marker in log/ and journal/, and returns their count."""
    damaged_count = 0
    for path in glob.glob(f"{node.data_directory}/log/*") + glob.glob(f"{node.data_directory}/journal/*"):
        with open(path, "r+b") as file:
            content, offset = file.read(), -1
            while (offset := content.find(marker, offset + 1)) >= 0:
                os.pwrite(file.fileno(), bytes([marker[0] ^ 1]), offset)
                damaged_count += 1
    return damaged_count


relay = start_relays(1)[0]
link = UploadOnlyLink(relay)
tablet = Node("tablet", peers=[link])
nodes = [relay, tablet]
wait_for_convergence(nodes)
manual, delivered, destroyed = (os.urandom(size_bytes) for size_bytes in (PHOTO_BYTES, 10_000, PHOTO_BYTES))
tablet.call("PUT", "/v1/kv/first?wait=relay", b"done")
relay.call("PUT", "/v1/kv/manual", manual)
wait_for_convergence(nodes)
if not os.environ.get("TEST_CONTROL"):
    link.upload_limit = link.upload_bytes + len(delivered)
tablet.call("PUT", "/v1/kv/delivered", delivered)
require(poll_until(lambda: relay.send("GET", "/v1/kv/delivered")[1] == delivered, 30) is not None, "set-up: the relay lacks the write")
expected_count = 0 if os.environ.get("TEST_CONTROL") else 1
require(poll_until(lambda: tablet.get_status()["unreplicated_blocks"] == expected_count, 10) is not None, "set-up: the confirmation differs")
link.set_enabled(False)
link.upload_limit = float("inf")
tablet.call("PUT", "/v1/kv/destroyed", destroyed)
stop_node(tablet)
require(all(damage_all_copies(tablet, value[150_000:150_024]) for value in (manual, destroyed)), "set-up: a value has no copy")
link.set_enabled(True)
tablet.start()
require(poll_until(lambda: has_converged(nodes) and tablet.get_status()["lost_blocks"] > 0, 60) is not None, "set-up: the tablet reports no loss")
is_confirmed = poll_until(lambda: tablet.get_status()["unreplicated_blocks"] == 0, 60) is not None
finish_check([] if is_confirmed else [f"the relay has every block of the tablet, but after 60 s: {describe_node(tablet)}"])
