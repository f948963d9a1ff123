#!/usr/bin/env python3
"""The disk of one of two relays fails every write, and a tablet of both uploads a write through the other one.
A wiped tablet with every block of the fleet must serve within 60 s, as it does beside a full relay.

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
failing_relay = Node("depot", "relay", peers=[relay], data_directory=f"{disk.mount_point}/data")
writer, tablet = Node("writer", peers=[relay, failing_relay]), Node("tablet", peers=[relay])
relay.put("order/1", "open")
wait_for_convergence([relay, failing_relay, writer, tablet])
time.sleep(5)  # The relays learn the mark of tablet.
disk.fails_all_writes = not os.environ.get("TEST_CONTROL")
writer.put("order/1", "done")
wait_for_convergence([relay, writer, tablet])
require(not disk.fails_all_writes or poll_until(lambda: failing_relay.get_status()["health"]["code"] == "storage_error", 30) is not None, "set-up: depot has no storage error")
wipe_node(tablet)
tablet.start()
is_serving = poll_until(lambda: tablet.get("order/1") == (200, "done"), 60) is not None
log_message(describe_node(tablet), describe_node(failing_relay))
disk.fails_all_writes = False
finish_check([] if is_serving else [f"the tablet refuses reads after 60 s: {tablet.get_status()['health']['message']}"])
