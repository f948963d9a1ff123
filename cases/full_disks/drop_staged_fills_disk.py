#!/usr/bin/env python3
"""A wiped tablet has 150 MiB of its own writes staged on a disk of 400 MiB. Their carriers do not fit, so drop-staged must fail before it
writes any. The tablet must keep those blocks, and must still accept writes.

TEST_CONTROL=1 lets the relay write those blocks, so that the drop succeeds.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

set_up()
relay = Node("relay", "relay", initialize=True, flags=["--snapshot-min-bytes", str(1 << 40)])
tablet = Node("tablet", peers=[relay], data_directory=mount_tmpfs("disk", 400) + "/data")
wait_for_convergence([relay, tablet])
author = relay if os.environ.get("TEST_CONTROL") else tablet
ancestor = author.put("orders/0", "done")["block"]
write_overwrites(author, 150 << 20, key_count=2400)
wait_for_convergence([relay, tablet])
wipe_node(tablet)
relay.set_faults(withhold=[ancestor], mode="error")
tablet.start()
require(poll_until(lambda: tablet.get_status()["staged_blocks"] == 2400, 60) is not None, "set-up: the tablet has not staged the writes")
stop_node(relay)
tablet.call("POST", "/v1/force-ready")
tablet.put("orders/1", "open")
free_mib = shutil.disk_usage(tablet.data_directory).free >> 20

drop_status, content, _ = tablet.send("DELETE", "/v1/staged")
log_message(drop_status, content)
refused_count = 0
for _ in range(40):
    refused_count += tablet.send("PUT", "/v1/kv/orders/1", b"done")[0] != 200
    time.sleep(0.5)
log_message(describe_node(tablet), f"{shutil.disk_usage(tablet.data_directory).free >> 20} MiB free")
actual = drop_status, tablet.get_status()["staged_blocks"], refused_count
expected = (200, 0, 0) if author is relay else (507, 2400, 0)
finish_check([] if actual == expected else [f"with {free_mib} MiB free, the drop's status, staged_blocks and the failed writes are {actual}, expected {expected}"])
