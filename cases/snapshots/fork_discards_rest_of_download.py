#!/usr/bin/env python3
"""The relay merges a second branch of one writer while a tablet has a quarter of its snapshot of 6.6 MB. The tablet may discard that quarter, but must not also receive the rest twice.

A history import supplies the two branches of the cloned writer. TEST_CONTROL=1 imports both before the download.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL, STATE_BYTES = bool(os.environ.get("TEST_CONTROL")), 400 * (16 << 10)
WRITER = (int(time.time() // 3600) << 40 | random.getrandbits(40)).to_bytes(8, "big")


def import_branch(key: str) -> None:
    """Imports a block with the first dot of WRITER."""
    parent = base64.b32decode(anchor_cid[1:].upper() + "=" * (-len(anchor_cid[1:]) % 8))[4:]
    block = (b"\xa7\x64time" + encode_cbor_head(0, int(time.time() * 1000)) + b"\x66author\x65clone\x66format\x02\x66writer\x48" + WRITER + b"\x67parents" + encode_links([parent])
             + b"\x68sequence\x01\x6aoperations\x81\xa3\x63key" + encode_cbor_text(key) + b"\x65value\x41x\x6asupersedes\x80")
    digest = hashlib.sha256(block).digest()
    header = b"\xa2\x65roots" + encode_links([digest]) + b"\x67version\x01"
    relay.call("POST", "/v1/history", encode_varint(len(header)) + header + encode_varint(36 + len(block)) + b"\x01\x71\x12\x20" + digest + block)


relay, = start_relays(1)
link = Link(relay, 400_000)
tablet = Node("tablet", peers=[link])
anchor_cid = relay.put("anchor", "x")["block"]
wait_for_convergence([relay, tablet])
link.set_enabled(False)
import_branch("first")
if IS_CONTROL:
    import_branch("second")
write_overwrites(relay, 32 << 20, value_bytes=16 << 10, key_count=400)
link.set_enabled(True)
require(poll_until(lambda: tablet.get_status()["snapshot_bytes"] > STATE_BYTES / 4.5, 40, 0.05) is not None, "set-up: the download has not started")
if not IS_CONTROL:
    import_branch("second")
wait_for_convergence([relay, tablet], 90)
wait_until(lambda: tablet.get("first")[0] == tablet.get("second")[0] == 200, 60, "the tablet has the writes of both branches")
finish_check([] if link.byte_count <= 1.6 * STATE_BYTES else [f"the tablet has received {link.byte_count / STATE_BYTES:.2f} times the state, expected at most 1.6"])
