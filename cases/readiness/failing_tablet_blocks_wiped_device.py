#!/usr/bin/env python3
"""The disk of one tablet fails every write, and a tablet that is connected to it and to the relay makes a write, which the relay saves.
An unrelated wiped tablet with every block of the fleet must serve within 60 s, as it does beside a failing relay.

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
failing_tablet = Node("failing", peers=[relay], data_directory=f"{disk.mount_point}/data")
writer, tablet = Node("writer", peers=[relay, failing_tablet]), Node("tablet", peers=[relay])
relay.put("order/1", "open")
wait_for_convergence([relay, failing_tablet, writer, tablet])
time.sleep(5)  # The relay learns the mark of tablet.
disk.fails_all_writes = not os.environ.get("TEST_CONTROL")
writer.put("order/1", "done")
wait_for_convergence([relay, writer, tablet])
require(not disk.fails_all_writes or poll_until(lambda: failing_tablet.get_status()["health"]["code"] == "storage_error", 30) is not None, "set-up: failing has no storage error")
require(poll_until(lambda: any(peer["connected"] and peer["name"] == "writer" for peer in failing_tablet.get_status()["peers"]), 30) is not None, "set-up: writer is not connected")
wipe_node(tablet)
tablet.start()
elapsed_s = poll_until(lambda: tablet.get("order/1") == (200, "done"), 60)
log_message(elapsed_s, describe_node(tablet), describe_node(failing_tablet))
disk.fails_all_writes = False
finish_check([] if elapsed_s is not None else [f"the tablet refuses reads after 60 s: {tablet.get_status()['health']['message']}"])
