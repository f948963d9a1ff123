#!/usr/bin/env python3
"""Two tablets hold different blocks with one dot, as a machine and its clone would write them, and both prune them before they meet.
Their counts then cover each other's block. Each write must still reach both tablets, and a relay that joins later.

A history import supplies the two branches."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

WRITER = (int(time.time() // 3600) << 40 | random.getrandbits(40)).to_bytes(8, "big")


def import_branch(node: Node, key: str) -> None:
    """Imports a block with the first dot of WRITER."""
    parent = base64.b32decode(anchor_cid[1:].upper() + "=" * (-len(anchor_cid[1:]) % 8))[4:]
    block = (b"\xa7\x64time" + encode_cbor_head(0, int(time.time() * 1000)) + b"\x66author\x65clone\x66format\x02\x66writer\x48" + WRITER + b"\x67parents" + encode_links([parent])
             + b"\x68sequence\x01\x6aoperations\x81\xa3\x63key" + encode_cbor_text(key) + b"\x65value\x41x\x6asupersedes\x80")
    digest = hashlib.sha256(block).digest()
    header = b"\xa2\x65roots" + encode_links([digest]) + b"\x67version\x01"
    node.call("POST", "/v1/history", encode_varint(len(header)) + header + encode_varint(36 + len(block)) + b"\x01\x71\x12\x20" + digest + block)


def has_pruned_log(node: Node) -> bool:
    status = node.get_status()
    return status["pruned_blocks"] == status["merged_blocks"]


relay, = start_relays(1)
links = [Link(relay), Link(relay)]
first = Node("first", peers=links[:1], flags=["--retention-age", "2s"])
site_link = Link(first)
second = Node("second", peers=[links[1], site_link], flags=["--retention-age", "2s"])
anchor_cid = relay.put("anchor", "x")["block"]
wait_for_convergence([relay, first, second])
for link in links + [site_link]:
    link.set_enabled(False)
for tablet in first, second:
    import_branch(tablet, tablet.name)
wait_until(lambda: has_pruned_log(first) and has_pruned_log(second), 60, "set-up: both tablets prune their branch")


def has_both_writes(node: Node) -> bool:
    return node.get("first")[0] == node.get("second")[0] == 200


site_link.set_enabled(True)
wait_until(lambda: has_both_writes(first) and has_both_writes(second), 60, "both tablets have both writes")
links[0].set_enabled(True)
wait_until(lambda: has_both_writes(relay), 60, "the relay has both writes")
wait_for_convergence([relay, first, second])
finish_check([])
