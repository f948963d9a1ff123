#!/usr/bin/env python3
"""The disks of one relay and one tablet fail every write. Their neighbour has six heads, which the other relay has saved.
A wiped tablet with every block of the fleet must serve within 60 s.

TEST_CONTROL=1 fails no write.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from failing_disk import *


class WriteFailingDisk(FailingDisk):
    fails_all_writes = False

    def handle_request(self, opcode: int, inode: int, body: bytes) -> tuple[int, bytes]:
        return (errno.EIO, b"") if opcode == FUSE_WRITE and self.fails_all_writes else super().handle_request(opcode, inode, body)


disk = WriteFailingDisk()
relay, = start_relays(1)
failing_relay = Node("depot", "relay", peers=[relay], data_directory=f"{disk.mount_point}/depot")
failing_tablet = Node("failing", peers=[relay], data_directory=f"{disk.mount_point}/failing")
neighbour, tablet = Node("neighbour", peers=[relay, failing_relay, failing_tablet]), Node("tablet", peers=[relay])
link = Link(relay)
writers = [Node(f"writer{index}", peers=[link]) for index in range(6)]
relay.put("order/0", "open")
wait_for_convergence([relay, failing_relay, failing_tablet, neighbour, tablet, *writers])
time.sleep(5)  # The relays learn the mark of tablet.
link.set_enabled(False)
disk.fails_all_writes = not os.environ.get("TEST_CONTROL")
for index, writer in enumerate(writers):
    writer.put(f"order/{index}", "done")
link.set_enabled(True)
wait_for_convergence([relay, neighbour, tablet, *writers])
require(neighbour.get_status()["head_count"] == len(writers), "set-up: the writes are not concurrent")
for node in (failing_relay, failing_tablet):
    require(not disk.fails_all_writes or poll_until(lambda: node.get_status()["health"]["code"] == "storage_error", 30) is not None, f"set-up: {node.name} has no storage error")
time.sleep(3)  # neighbour announces all six heads.
for node in (failing_relay, failing_tablet):
    require(poll_until(lambda: any(peer["connected"] and peer["name"] == "neighbour" for peer in node.get_status()["peers"]), 60) is not None, f"set-up: neighbour is not connected to {node.name}")
wipe_node(tablet)
tablet.start()
elapsed_s = poll_until(lambda: tablet.get("order/5") == (200, "done"), 60)
log_message(elapsed_s, describe_node(tablet), describe_node(failing_relay), describe_node(failing_tablet))
disk.fails_all_writes = False
finish_check([] if elapsed_s is not None else [f"the tablet refuses reads after 60 s: {tablet.get_status()['health']['message']}"])
