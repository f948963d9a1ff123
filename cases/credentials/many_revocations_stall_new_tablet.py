#!/usr/bin/env python3
"""A new tablet must receive the documented maximum of revocations without rewriting them quadratically, and live writes must reach it meanwhile.

The revocations are signed with the CA key and posted in bulk. TEST_CONTROL=1 uses 1,000 instead of 65,000. Needs Python's cryptography."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

from cryptography.hazmat.primitives import serialization

REVOCATION_COUNT, REQUEST_COUNT = 1000 if os.environ.get("TEST_CONTROL") == "1" else 65000, 5
MAX_WRITTEN_BYTES = 500_000_000


def encode_revocation(key, name):
    body = b"\x01" + int(time.time()).to_bytes(8, "big") + name.encode()
    return b"-----BEGIN DAGKV REVOCATION-----\n" + base64.encodebytes(body + key.sign(b"dagkv revocation\0" + body)) + b"-----END DAGKV REVOCATION-----\n"


def count_revocations(node):
    return len(node.call("GET", "/v1/revocations")["revocations"])


relay, = start_relays(1)
with open(f"{CA_DIRECTORY}/ca.pem", "rb") as file:
    ca_key = serialization.load_pem_private_key(file.read(), None)
for offset in range(REQUEST_COUNT):
    relay.call("POST", "/v1/revocations", b"".join(encode_revocation(ca_key, f"retired-{index}") for index in range(offset, REVOCATION_COUNT, REQUEST_COUNT)))
tablet = Node("tablet", peers=[relay], memory_limit_bytes=TABLET_MEMORY_BYTES)
time.sleep(3)
relay.put("order/1", "open")
failures = []
if poll_until(lambda: tablet.get("order/1")[0] == 200, 60) is None:
    failures.append(f"a live write has not arrived after 60 s; {describe_node(tablet)}")
poll_until(lambda: count_revocations(tablet) == REVOCATION_COUNT, 60, 5)
with open(f"/proc/{tablet.process.pid}/io") as counters:
    written_bytes = int(dict(line.split() for line in counters)["wchar:"])
if written_bytes > MAX_WRITTEN_BYTES:
    failures.append(f"the tablet has written {written_bytes / 1e9:.1f} GB and used {tablet.get_cpu_seconds():.0f} s of CPU for {count_revocations(tablet)} revocations")
finish_check(failures)
