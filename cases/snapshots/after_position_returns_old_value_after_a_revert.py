#!/usr/bin/env python3
"""A relay's machine is reverted with its memory, so it gives its next write the dot of one that a tablet already has, and has pruned.
A history import supplies the write from before the revert. A client writes on the relay, and reads on the offline tablet with that write's position.

Expected: the new value, or 504. TEST_CONTROL=1 gives the tablet room for all history."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from documents import set_sync_mode

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))


def decode_base32(text):
    return base64.b32decode(text.upper() + "=" * (-len(text) % 8))


def import_next_block(node, parent_write, value):
    """Imports a block with the dot that follows that of parent_write, whose sequence number is below 128."""
    position, parent = decode_base32(parent_write["position"][2:]), decode_base32(parent_write["block"][1:])[4:]
    block = (b"\xa7\x64time" + encode_cbor_head(0, int(time.time() * 1000)) + b"\x66author\x65relay\x66format\x02\x66writer\x48" + position[16:24] + b"\x67parents" + encode_links([parent])
             + b"\x68sequence" + encode_cbor_head(0, position[24] + 1) + b"\x6aoperations\x81\xa3\x63key" + encode_cbor_text("manual")
             + b"\x65value" + encode_cbor_head(2, len(value)) + value + b"\x6asupersedes\x80")
    cid = b"\x01\x71\x12\x20" + hashlib.sha256(block).digest()
    header = b"\xa2\x65roots" + encode_links([cid[4:]]) + b"\x67version\x01"
    node.call("POST", "/v1/history", encode_varint(len(header)) + header + encode_varint(36 + len(block)) + cid + block)


set_up()
relay = Node("relay", "relay", initialize=True)
tablet = Node("tablet", peers=[relay], flags=[] if IS_CONTROL else ["--retention-bytes", "100000"])
first_write = relay.put("orders/1", "open")
wait_for_convergence([relay, tablet])
set_sync_mode([tablet], "off")
import_next_block(tablet, first_write, os.urandom(900000))
if not IS_CONTROL:
    wait_until(lambda: (status := tablet.get_status())["pruned_blocks"] == status["merged_blocks"], 30, "set-up: the prune")
position = relay.put("orders/1", "completed")["position"]
for _ in range(5):  # The status shows a prune before its clean-up.
    status, content, _ = tablet.send("GET", f"/v1/kv/orders/1?after={position}&timeout=1")
    require(status == 504 or content == b"completed", f"observed HTTP {status} with {content.decode()[:40]!r}, expected 'completed' or 504")
