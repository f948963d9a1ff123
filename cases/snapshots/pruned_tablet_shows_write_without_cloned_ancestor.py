#!/usr/bin/env python3
"""A tablet has pruned its second write. Its clone has written another block with that dot, which a history import gives to the relay.
The relay reads the clone's key, and then writes another one.

Expected: no scan of the tablet has the relay's write without the clone's. TEST_CONTROL=1 gives the tablet room for all history."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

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
tablet = Node("tablet", peers=[relay], flags=[] if IS_CONTROL else ["--retention-bytes", "200000"])
wait_for_convergence([relay, tablet])
first_write = tablet.put("orders/1", "before the clone")
tablet.put("orders/2", "by the original")
write_overwrites(tablet, 12 << 16)
wait_until(lambda: has_converged([relay, tablet]) and (IS_CONTROL or tablet.get_status()["pruned_blocks"] >= 3), 60, "set-up: the upload and the prune")
time.sleep(3)  # The status shows a prune before its clean-up, and no field shows the end of that.
import_cloned_block(relay, first_write, "orders/3")
require(relay.get("orders/3")[0] == 200, "set-up: the relay lacks the clone's write")
position = relay.put("orders/4", "by the relay")["position"]
status, content, _ = tablet.send("GET", f"/v1/kv?prefix=orders/&after={position}&timeout=60")
require(status == 200, f"observed HTTP {status} for the scan after 60 s, expected 200")
keys = [json.loads(line)["key"] for line in content.splitlines()]
require("orders/3" in keys, f"observed the keys {keys}, expected orders/3 too, which the writer of orders/4 had read")
