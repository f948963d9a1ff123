#!/usr/bin/env python3
"""One bit flips in the same newline or padding character of both revocation files of an offline tablet of 47eee03. The upgraded tablet must repair that character,
and keep all three revocations. TEST_CONTROL=1 flips a bit in the base64 text instead."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

relay, = start_relays(1, binary=build_release("47eee03"))
tablet = Node("tablet", peers=[relay], binary=relay.binary)
wait_for_convergence([relay, tablet])
for name in ("v1", "v2", "v3"):
    run_cli("fleet", "enroll", CA_DIRECTORY, "--name", name, "--role", "tablet", "--out", f"{WORK_DIRECTORY}/{name}.credentials")
    run_cli("fleet", "revoke", CA_DIRECTORY, "--name", name, "--api", f"127.0.0.1:{relay.api_port}")
stop_node(relay), stop_node(tablet)
paths = [f"{tablet.data_directory}/network/{name}" for name in ("revocations.pem", "revocations.copy.pem")]
with open(paths[0], "rb") as file:
    content = file.read()
require(content.count(b"BEGIN") == 3, "set-up: the tablet has not saved three revocations")
entry_bytes = len(content) // 3
offsets = [entry_bytes + 50] if os.environ.get("TEST_CONTROL") else [offset for offset in range(entry_bytes, 2 * entry_bytes) if content[offset] in b"\n="]
failed_offsets = []
tablet.binary = BINARY
with open(signer_path := f"{tablet.data_directory}/network/signer", "rb") as file:
    signer = file.read()
for offset in offsets:
    for path in list_revocation_paths(tablet):
        with contextlib.suppress(FileNotFoundError):
            os.remove(path)
    with open(signer_path, "wb") as file:
        file.write(signer)
    for path in paths:
        with open(path, "wb") as file:
            file.write(content[:offset] + bytes([content[offset] ^ 2]) + content[offset + 1:])
    tablet.start()
    if len(tablet.call("GET", "/v1/revocations")["revocations"]) != 3:
        failed_offsets.append((offset, chr(content[offset])))
    stop_node(tablet)
finish_check([f"a revocation is lost at {len(failed_offsets)} of {len(offsets)} offsets: {failed_offsets}"] if failed_offsets else [])
