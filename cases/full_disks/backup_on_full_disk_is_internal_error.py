#!/usr/bin/env python3
"""A backup on a full disk must succeed, or fail with the documented 507 storage. TEST_CONTROL=1 frees the space first."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

set_up()
mount_point = mount_tmpfs("relay-disk", 100)
relay = Node("relay", "relay", initialize=True, data_directory=f"{mount_point}/data")
relay.put("order/1", "open")
with open(f"{mount_point}/filler", "wb", buffering=0) as filler, contextlib.suppress(OSError):
    while True:
        filler.write(bytes(1 << 20))
if os.environ.get("TEST_CONTROL") == "1":
    os.remove(filler.name)
status, body, _ = relay.send("GET", "/v1/backup")
finish_check([] if status in (200, 507) else [f"GET /v1/backup returned {status} with the code {json.loads(body)['error']['code']}"])
