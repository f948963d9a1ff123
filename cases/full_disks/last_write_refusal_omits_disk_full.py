#!/usr/bin/env python3
"""An offline tablet alternates a put and a backup eight times, and another program then fills its disk. The next put must get 507 with "disk_full": true.

Observed: the extension of LASTWRITE fails before the check for space, with a plain storage error, which means that the write may be saved. TEST_CONTROL=1 takes seven backups.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

BACKUP_COUNT = 7 if os.environ.get("TEST_CONTROL") else 8

relay, = start_relays(1)
mount_point = mount_tmpfs("disk", 100)
tablet = Node("tablet", peers=[relay], data_directory=f"{mount_point}/data")
wait_for_convergence([relay, tablet])
stop_node(relay)
for index in range(BACKUP_COUNT):
    tablet.put(f"orders/{index}", "open")
    require(tablet.send("GET", "/v1/backup")[0] == 200, "set-up: a backup has failed")
with open(f"{mount_point}/filler", "wb", buffering=0) as filler:
    for _ in range(30):  # The node frees its spare space meanwhile.
        with contextlib.suppress(OSError):
            while filler.write(bytes(4096)):
                pass
        time.sleep(0.1)
status, body, _ = tablet.send("PUT", "/v1/kv/orders/new", b"open")
require(status == 507 and tablet.get("orders/new")[0] == 404, f"set-up: the put returned {status}, or is visible")
finish_check([] if json.loads(body)["error"].get("disk_full") else [f"the refusal lacks disk_full: {body.decode().strip()}"])
