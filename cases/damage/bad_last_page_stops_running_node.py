#!/usr/bin/env python3
"""The sector with the last record of an idle tablet's log becomes unreadable, and leaves the page cache. The running tablet must accept writes and merge its relay's within 60 s.

TEST_CONTROL=1 makes an earlier sector of the records unreadable instead.
"""
import glob, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from failing_disk import *

relay, disk = start_relays(1)[0], FailingDisk()
tablet = Node("tablet", peers=[relay], data_directory=f"{disk.mount_point}/data")
wait_for_convergence([relay, tablet])
for index in range(30):
    tablet.put(f"order/{index}", make_random_text(300))
wait_for_convergence([relay, tablet])
time.sleep(5)  # The confirmations reach the log.
path = max(glob.glob(f"{tablet.data_directory}/log/*.log"))
with open(path, "rb") as file:
    last_offset = len(file.read().rstrip(b"\0")) - 1
disk.add_bad_sector(path, last_offset - (8192 if os.environ.get("TEST_CONTROL") else 0))
relay.put("order/relay", "open")
is_working = poll_until(lambda: tablet.send("PUT", "/v1/kv/order/tablet", b"done")[0] == 200 and tablet.get("order/relay")[0] == 200, 60, 1) is not None
log_message(describe_node(tablet))
status, body, _ = tablet.send("PUT", "/v1/kv/order/tablet", b"done")
finish_check([] if is_working else [f"after 60 s a read of the relay's write returns {tablet.get('order/relay')[0]}, and a put {status}: {body.decode().strip()}"])
