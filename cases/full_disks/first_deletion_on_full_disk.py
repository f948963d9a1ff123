#!/usr/bin/env python3
"""A device's first write, a deletion just after another program has filled its disk, must not both fail and take effect.

With TEST_CONTROL=1 the disk is not filled.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

[relay] = start_relays(1)
relay.put("order", "completed")
mount_point = mount_tmpfs("disk", 200)
tablet = Node("tablet", peers=[Link(relay)], data_directory=f"{mount_point}/data")
wait_for_convergence([relay, tablet])
wait_until(lambda: tablet.get("order")[0] == 200, 30, "set-up: the tablet serves the key")
with open(f"{mount_point}/filler", "ab", buffering=0) as filler, contextlib.suppress(OSError):
    while os.environ.get("TEST_CONTROL") != "1":
        filler.write(bytes(1 << 20))
status_code = tablet.send("DELETE", "/v1/kv/order")[0]
is_deleted = tablet.get("order")[0] == 404
print(f"the deletion has returned {status_code}")
finish_check([] if is_deleted == (status_code < 300) else [f"the deletion has returned {status_code}, and is_deleted is {is_deleted}"])
