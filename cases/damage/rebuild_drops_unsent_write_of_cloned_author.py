#!/usr/bin/env python3
"""A pruned tablet has two unsent writes, and loses its index. The pruned relay counts their dots for two blocks of the tablet's clone,
and has purged a later tombstone. The journal's hash refutes that count, so both writes must survive the rebuild.

A history import supplies the clone's blocks. TEST_CONTROL=1 restarts the tablet with its index."""
import os, shutil, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
UNSENT_KEYS, CLONED_KEYS = ["unsent/0", "unsent/1"], ["cloned/0", "cloned/1"]


def decode_base32(text: str) -> bytes:
    return base64.b32decode(text.upper() + "=" * (-len(text) % 8))


def import_clone_blocks(node: Node, parent_write: dict) -> None:
    """Imports a block for each of CLONED_KEYS, with the dots after that of parent_write, whose sequence number is below 128."""
    position, digest, records = decode_base32(parent_write["position"][2:]), decode_base32(parent_write["block"][1:])[4:], b""
    for sequence, key in enumerate(CLONED_KEYS, position[24] + 1):
        block = (b"\xa7\x64time" + encode_cbor_head(0, int(time.time() * 1000)) + b"\x66author\x66tablet\x66format\x02\x66writer\x48" + position[16:24] + b"\x67parents" + encode_links([digest])
                 + b"\x68sequence" + encode_cbor_head(0, sequence) + b"\x6aoperations\x81\xa3\x63key" + encode_cbor_text(key) + b"\x65value\x41x\x6asupersedes\x80")
        digest = hashlib.sha256(block).digest()
        records += encode_varint(36 + len(block)) + b"\x01\x71\x12\x20" + digest + block
    header = b"\xa2\x65roots" + encode_links([digest]) + b"\x67version\x01"
    node.call("POST", "/v1/history", encode_varint(len(header)) + header + records)


relay, other_relay = start_relays(2, flags=["--retention-age", "4s", "--tombstone-retention", "2s"])
relay.put("first", "x")
wait_until(lambda: relay.get_status()["pruned_blocks"] > 1, 30, "set-up: the relay prunes its first blocks")
link = Link(relay)
tablet = Node("tablet", peers=[link])
wait_for_convergence([relay, tablet])
require(tablet.get_counter("snapshots_installed") == 1, "set-up: the tablet took no snapshot")
anchor_write = tablet.call("PUT", "/v1/kv/anchor?wait=relay", b"x")
link.set_enabled(False)
for key in UNSENT_KEYS:
    tablet.put(key, "x")
stop_node(tablet)
import_clone_blocks(relay, anchor_write)
for key in CLONED_KEYS:
    relay.delete(key)
block_count = relay.get_status()["merged_blocks"]
wait_until(lambda: relay.get_status()["pruned_blocks"] > block_count, 60, "set-up: the relay purges a tombstone and prunes that purge")

if not IS_CONTROL:
    shutil.rmtree(f"{tablet.data_directory}/index")
link.set_enabled(True)
tablet.start()
wait_for_convergence([relay, tablet])
tablet.call("PUT", "/v1/kv/last?wait=relay", b"x")
poll_until(lambda: all(node.get(key)[0] == 200 for node in (tablet, relay) for key in UNSENT_KEYS), 5)
log_message(describe_node(tablet))
finish_check([f"{node.name} lacks {key}" for node in (tablet, relay) for key in UNSENT_KEYS if node.get(key)[0] != 200])
