#!/usr/bin/env python3
"""After one flipped bit in its saved revocations, a relay must still refuse the revoked tablet.

The fleet's only relay is restarted, and no other peer is connected. TEST_CONTROL=1 damages nothing.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
import glob

relay = start_relays(1)[0]
tablet = Node("tablet", peers=[relay])
wait_for_convergence([relay, tablet])
stop_node(tablet)
run_cli("fleet", "revoke", CA_DIRECTORY, "--name", tablet.name, "--api", f"127.0.0.1:{relay.api_port}")
relay.put("written-after-revocation", "confidential")
stop_node(relay)
require(paths := glob.glob(f"{relay.data_directory}/**/revocations*", recursive=True), "set-up: the relay has no revocation file")
if not os.environ.get("TEST_CONTROL"):
    with open(paths[0], "r+b") as file:
        offset = file.read().index(tablet.name.encode())
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)
relay.start()
tablet.start()
has_read = poll_until(lambda: tablet.get("written-after-revocation")[0] == 200, 15) is not None
finish_check([f"the revoked tablet reads a new value; the relay lists {relay.call('GET', '/v1/revocations')} and has health {relay.get_status()['health']['code']!r}"] if has_read else [])
