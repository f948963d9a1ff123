#!/usr/bin/env python3
"""A batch takes up to 10,000 operations, and input past a limit gets 413. 14 tablets each write the same 10,000 keys without seeing the others.
A batch that resolves those keys must be saved, or be refused with 413. TEST_CONTROL=1 has 13 tablets."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

relay, = start_relays(1)
tablets = [Node(f"tablet-{index}", peers=[relay]) for index in range(13 if os.environ.get("TEST_CONTROL") == "1" else 14)]
wait_for_convergence([relay, *tablets])
body = json.dumps({"operations": [{"key": f"catalog/{index}", "value": "default"} for index in range(10000)]}).encode()
for tablet in tablets:
    tablet.call("PUT", "/v1/sync-mode", b'{"mode": "upload_only"}')
for tablet in tablets:
    tablet.call("POST", "/v1/batch?wait=relay&timeout=60", body)
status, content, _ = relay.send("POST", "/v1/batch", body)
finish_check([] if status in (200, 413) else [f"the batch got {status}: {content.decode().strip()}"])
