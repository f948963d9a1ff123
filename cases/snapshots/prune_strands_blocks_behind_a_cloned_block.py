#!/usr/bin/env python3
"""A tablet and its clone write different blocks with one dot, and the relay has both. A history import supplies that of the clone.
The tablet receives a later write of the relay, but the fetch of the clone's block fails, and the tablet goes offline.
It then writes enough to prune its own block with that dot, and reconnects. Every block is readable on the relay.

Expected: the tablet converges within 60 s, and has the relay's write. TEST_CONTROL=1 gives the tablet room for all history."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from documents import set_sync_mode

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))


def decode_base32(text):
    return base64.b32decode(text.upper() + "=" * (-len(text) % 8))


def import_cloned_block(node, parent_write, key):
    """Imports a block with the dot that follows parent_write, which is the first write of its writer. Returns its CID."""
    writer, parent = decode_base32(parent_write["position"][2:])[16:24], decode_base32(parent_write["block"][1:])[4:]
    block = (b"\xa7\x64time" + encode_cbor_head(0, int(time.time() * 1000)) + b"\x66author\x66tablet\x66format\x02\x66writer\x48" + writer + b"\x67parents" + encode_links([parent])
             + b"\x68sequence\x02\x6aoperations\x81\xa3\x63key" + encode_cbor_text(key) + b"\x65value\x41x\x6asupersedes\x80")
    cid = b"\x01\x71\x12\x20" + hashlib.sha256(block).digest()
    header = b"\xa2\x65roots" + encode_links([cid[4:]]) + b"\x67version\x01"
    node.call("POST", "/v1/history", encode_varint(len(header)) + header + encode_varint(36 + len(block)) + cid + block)
    return "b" + base64.b32encode(cid).decode().lower().rstrip("=")


set_up()
relay = Node("relay", "relay", initialize=True)
tablet = Node("tablet", peers=[relay], flags=[] if IS_CONTROL else ["--retention-bytes", "500000"])
wait_for_convergence([relay, tablet])
first_write = tablet.put("orders/1", "before the clone")
tablet.put("orders/2", "by the original")
write_overwrites(tablet, 6 << 16)
wait_until(lambda: has_converged([relay, tablet]) and tablet.get_status()["unreplicated_blocks"] == 0, 60, "set-up: the upload")
set_sync_mode([tablet], "off")
relay.set_faults(withhold=[import_cloned_block(relay, first_write, "orders/3")], mode="error")
relay.put("orders/4", "by the relay")
set_sync_mode([tablet], "full")
wait_until(lambda: tablet.get_status()["missing_blocks"] == 1, 10, "set-up: a staged block that waits for the clone's")
set_sync_mode([tablet], "off")
relay.set_faults()
write_overwrites(tablet, 12 << 16)
if not IS_CONTROL:
    wait_until(lambda: tablet.get_status()["pruned_blocks"] >= 3, 30, "set-up: the prune")
time.sleep(3)  # The status shows a prune before its clean-up, and no field shows the end of that.
set_sync_mode([tablet], "full")
if poll_until(lambda: has_converged([relay, tablet]) and tablet.get("orders/4")[0] == 200, 60) is None:
    log_message(describe_node(tablet))
    status = tablet.get_status()
    sys.exit(f"observed {status['health']['code']} with {status['staged_blocks']} staged blocks and HTTP {tablet.get('orders/4')[0]} for the relay's write after 60 s, expected convergence")
