#!/usr/bin/env python3
"""A tablet has pruned its second write, and the relay has 1,100 heads. A clone of the tablet has written another block with that dot,
which a history import gives to the relay. The tablet is metered, so that block waits for the next push.

Expected: a read on the tablet with ?after= that block has its write. TEST_CONTROL=1 gives the relay 100 heads."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from documents import set_sync_mode

HEAD_COUNT = 100 if os.environ.get("TEST_CONTROL") else 1100


def decode_base32(text):
    return base64.b32decode(text.upper() + "=" * (-len(text) % 8))


def encode_block(parent_write, writer, sequence, key):
    return (b"\xa7\x64time" + encode_cbor_head(0, int(time.time() * 1000)) + b"\x66author\x66tablet\x66format\x02\x66writer\x48" + writer
            + b"\x67parents" + encode_links([decode_base32(parent_write["block"][1:])[4:]]) + b"\x68sequence" + encode_cbor_head(0, sequence)
            + b"\x6aoperations\x81\xa3\x63key" + encode_cbor_text(key) + b"\x65value\x41x\x6asupersedes\x80")


def import_blocks(node, blocks):
    """Returns the CID of the last block."""
    cids = [b"\x01\x71\x12\x20" + hashlib.sha256(block).digest() for block in blocks]
    header = b"\xa2\x65roots" + encode_links([cids[-1][4:]]) + b"\x67version\x01"
    node.call("POST", "/v1/history", encode_varint(len(header)) + header + b"".join(encode_varint(36 + len(block)) + cid + block for cid, block in zip(cids, blocks)))
    return "b" + base64.b32encode(cids[-1]).decode().lower().rstrip("=")


set_up()
relay = Node("relay", "relay", initialize=True)
tablet = Node("tablet", peers=[relay], flags=["--retention-bytes", "400000"])
wait_for_convergence([relay, tablet])
first_write = tablet.put("orders/1", "before the clone")
second_write = tablet.put("orders/2", "by the original")
write_overwrites(tablet, 24 << 16)
wait_until(lambda: has_converged([relay, tablet]) and tablet.get_status()["pruned_blocks"] >= 3, 60, "set-up: the upload and the prune")
last_write = relay.put("orders/4", "by the relay")
set_sync_mode([tablet], "metered")
import_blocks(relay, [encode_block(last_write, (1 + number).to_bytes(8, "big"), 1, f"offline/{number}") for number in range(HEAD_COUNT)])
wait_until(lambda: has_converged([relay, tablet]), 60, "set-up: the heads on the tablet")
cloned_block = import_blocks(relay, [encode_block(first_write, decode_base32(first_write["position"][2:])[16:24], 2, "orders/3")])
require(relay.get("orders/3")[0] == 200 and relay.get_status()["head_count"] > HEAD_COUNT, "set-up: the relay lacks the clone's write, or has joined its heads")
for key, block in (("orders/3", cloned_block), ("orders/1", second_write["block"])):
    status, content, _ = tablet.send("GET", f"/v1/kv/{key}?after={block}&timeout=60")
    require(status == 200, f"observed HTTP {status} for {key} after the block {block}, expected 200: {content[:200]}")
