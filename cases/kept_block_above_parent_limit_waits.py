#!/usr/bin/env python3
"""drop-staged keeps 18,000 own blocks with a parent each that is gone, and one more whose parent a restored relay then sends.
That block must merge and reach the relay without a restart.

TEST_CONTROL=1 keeps 15,000 instead of 18,000.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "lib"))
import namespace  # noqa: F401
from faults import *

BLOCK_COUNT = 30000 if os.environ.get("TEST_CONTROL") else 36000


def import_alternating_chain(parent_cid: str, authors: list[str], block_count: int, prefix: str) -> None:
    digest = base64.b32decode(parent_cid[1:].upper() + "=" * (-len(parent_cid[1:]) % 8))[4:]
    sections, first_time_ms = [], int(time.time() * 1000) - block_count
    for index in range(block_count):
        block = (b"\xa5\x64time" + encode_cbor_head(0, first_time_ms + index) + b"\x66author" + encode_cbor_text(authors[index % len(authors)])
                 + b"\x66format\x01\x67parents" + encode_links([digest]) + b"\x6aoperations\x81\xa3\x63key" + encode_cbor_text(f"{prefix}/{index}")
                 + b"\x65value\x41x\x6asupersedes\x80")
        digest = hashlib.sha256(block).digest()
        sections.append(encode_varint(36 + len(block)) + b"\x01\x71\x12\x20" + digest + block)
    header = b"\xa2\x65roots" + encode_links([digest]) + b"\x67version\x01"
    relay.call("POST", "/v1/history", encode_varint(len(header)) + header + b"".join(sections))


set_up()
relay = Node("relay", "relay", initialize=True)
link = Link(relay)
tablet = Node("tablet", peers=[link])
wait_for_convergence([relay, tablet])
stop_node(tablet)
saved_parent = relay.put("saved", "x")["block"]
backup_path = f"{WORK_DIRECTORY}/relay.tar"
run_cli("backup", "--data", relay.data_directory, backup_path)
lost_parent = relay.put("lost", "x")["block"]
relay.set_faults(withhold=[saved_parent, lost_parent], mode="error")
import_alternating_chain(lost_parent, ["other", "tablet"], BLOCK_COUNT, "orders")
tablet.start()
require(poll_until(lambda: tablet.get_status()["staged_blocks"] == BLOCK_COUNT, 80) is not None, "set-up: the tablet has not staged the chain")
import_alternating_chain(saved_parent, ["tablet"], 1, "late")
require(poll_until(lambda: tablet.get_status()["staged_blocks"] == BLOCK_COUNT + 1, 60) is not None, "set-up: the tablet has not staged the last block")
link.set_enabled(False)
tablet.call("DELETE", "/v1/staged")
wipe_node(relay)
run_cli("restore", "--data", relay.data_directory, backup_path)
relay.flags = ["--force-ready"]
relay.start()
time.sleep(3)  # No status field shows the end of the pass that follows the drop.
link.set_enabled(True)
tablet.call("POST", "/v1/network-changed")
require(poll_until(lambda: tablet.get("saved")[0] == 200, 60) is not None, "set-up: the parent has not arrived")
elapsed_s = poll_until(lambda: relay.get("late/0")[0] == 200, 60)
finish_check([f"60 s after its parent, the kept block has not merged: {describe_node(tablet)}"] if elapsed_s is None else [])
