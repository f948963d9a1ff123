#!/usr/bin/env python3
"""A wiped tablet has staged 40,000 blocks, of which every second is its own. After drop-staged, the relay returns with all of them.
The tablet must converge within 60 s.

TEST_CONTROL=1 gives all blocks another author, so that the drop keeps none.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

BLOCK_COUNT = 40000


def import_alternating_chain(parent_cid: str, authors: list[str]) -> None:
    digest = base64.b32decode(parent_cid[1:].upper() + "=" * (-len(parent_cid[1:]) % 8))[4:]
    sections, first_time_ms = [], int(time.time() * 1000) - BLOCK_COUNT
    for index in range(BLOCK_COUNT):
        block = (b"\xa5\x64time" + encode_cbor_head(0, first_time_ms + index) + b"\x66author" + encode_cbor_text(authors[index % len(authors)])
                 + b"\x66format\x01\x67parents" + encode_links([digest]) + b"\x6aoperations\x81\xa3\x63key" + encode_cbor_text(f"orders/{index}")
                 + b"\x65value\x41x\x6asupersedes\x80")
        digest = hashlib.sha256(block).digest()
        sections.append(encode_varint(36 + len(block)) + b"\x01\x71\x12\x20" + digest + block)
    header = b"\xa2\x65roots" + encode_links([digest]) + b"\x67version\x01"
    relay.call("POST", "/v1/history", encode_varint(len(header)) + header + b"".join(sections))


set_up()
relay = Node("relay", "relay", initialize=True)
link = Link(relay)
tablet = Node("tablet", peers=[link])
ancestor = relay.put("ancestor", "x")["block"]
import_alternating_chain(ancestor, ["other"] if os.environ.get("TEST_CONTROL") else ["other", "tablet"])
wait_for_convergence([relay, tablet], 400)
wipe_node(tablet)
relay.set_faults(withhold=[ancestor], mode="error")
tablet.start()
require(poll_until(lambda: tablet.get_status()["staged_blocks"] >= BLOCK_COUNT, 200) is not None, "set-up: the tablet has not staged the blocks")
link.set_enabled(False)
tablet.call("POST", "/v1/force-ready")
tablet.call("DELETE", "/v1/staged")
time.sleep(5)
log_message(describe_node(tablet))

relay.set_faults()
link.set_enabled(True)
tablet.call("POST", "/v1/network-changed")
elapsed_s = poll_until(lambda: has_converged([relay, tablet]), 60)
log_message(f"convergence took {elapsed_s} s")
finish_check([f"no convergence within 60 s: {describe_node(tablet)}"] if elapsed_s is None else [])
