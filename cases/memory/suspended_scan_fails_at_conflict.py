#!/usr/bin/env python3
"""A tablet suspends some of 60 concurrent scans to bound their memory. The last key has a conflict. Each scan must end with that key.
TEST_CONTROL=1 gives that key one version."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

SCAN_COUNT = 60
relay, = start_relays(1)
tablet = Node("tablet", peers=[relay])
authors = ["first"] if os.environ.get("TEST_CONTROL") else ["first", "second"]
import_concurrent_writes(relay, [(author, "order/last", author.encode()) for author in authors])
for index in range(12):
    relay.put(f"order/{index:02d}", make_random_text(900000))
wait_for_convergence([relay, tablet])
last_lines = []


def read_scan():
    with tablet.open_response("GET", "/v1/kv?prefix=order/") as response:
        try:
            content = response.read()
        except http.client.IncompleteRead as error:
            content = error.partial
    last_lines.append(content.splitlines()[-1][:200].decode())


readers = [threading.Thread(target=read_scan) for _ in range(SCAN_COUNT)]
for reader in readers:
    reader.start()
for reader in readers:
    reader.join()
require(len(last_lines) == SCAN_COUNT, f"{len(last_lines)} scans have a response, expected {SCAN_COUNT}")
finish_check([f"a scan ends with {line}, expected the key order/last" for line in set(last_lines) if '"order/last"' not in line])
