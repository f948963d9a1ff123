#!/usr/bin/env python3
"""The relay receives a tablet's last write of the first release, and the link fails before the confirmation. After the upgrade, damage destroys that block and the index on the tablet.
The tablet regains the value in a snapshot, so it must not report lost_writes.

TEST_CONTROL=1 leaves out the relay's backlog, so that the tablet regains the block itself."""
import os, sys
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
    """Flips one bit in each instance of marker in log/ and copies/, and returns their count."""
    damaged_count = 0
    for path in list_block_files(node):
        with open(path, "r+b") as file:
            content, offset = file.read(), -1
            while (offset := content.find(marker, offset + 1)) >= 0:
                os.pwrite(file.fileno(), bytes([marker[0] ^ 1]), offset)
                damaged_count += 1
    return damaged_count


first_binary = build_release("fbfa372")
set_up(first_binary)
relay = Node("relay", "relay", initialize=True, binary=first_binary)
link = UploadOnlyLink(relay)
tablet = Node("tablet", peers=[link], binary=first_binary)
nodes = [relay, tablet]
wait_for_convergence(nodes)
photo = os.urandom(PHOTO_BYTES)
link.upload_limit = link.upload_bytes + PHOTO_BYTES
tablet.call("PUT", "/v1/kv/photo", photo)
require(poll_until(lambda: relay.send("GET", "/v1/kv/photo")[1] == photo, 30) is not None, "set-up: the relay lacks the write")
link.set_enabled(False)
link.upload_limit = float("inf")
if not os.environ.get("TEST_CONTROL"):
    relay.import_chain({"key": f"churn/{index % 16}", "value": make_random_text(4096)} for index in range(6000))
for node in nodes:
    stop_node(node)
    node.binary = BINARY
    node.start()
require(tablet.get_status()["unreplicated_blocks"] > 0, "set-up: the write is confirmed")
stop_node(tablet)
require(damage_all_copies(tablet, photo[150_000:150_024]) > 0, "set-up: the value has no copy")
shutil.rmtree(f"{tablet.data_directory}/values", ignore_errors=True)  # docs/formats.md allows this.
shutil.rmtree(f"{tablet.data_directory}/index")
link.set_enabled(True)
tablet.start()
wait_for_convergence(nodes)
require(tablet.send("GET", "/v1/kv/photo")[1] == photo, "FAULT: the tablet lacks the value")
is_reported = poll_until(lambda: tablet.get_status()["lost_blocks"] > 0, 10) is not None
finish_check([f"both nodes have the value, but the tablet reports its loss: {describe_node(tablet)}"] if is_reported else [])
