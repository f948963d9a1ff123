#!/usr/bin/env python3
"""An offline tablet is stopped, and the sector with the last record of its log becomes unreadable. Every record has an intact second copy, so the tablet must serve after its start.

TEST_CONTROL=1 makes an earlier sector of the records unreadable instead.
"""
import glob, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from failing_disk import *

relay, disk = start_relays(1)[0], FailingDisk()
tablet = Node("tablet", peers=[relay], data_directory=f"{disk.mount_point}/data")
wait_for_convergence([relay, tablet])
stop_node(relay)
for index in range(30):
    tablet.put(f"order/{index}", make_random_text(300))
expected_digest = tablet.compute_state_digest()
stop_node(tablet)
path = max(glob.glob(f"{tablet.data_directory}/log/*.log"))
with open(path, "rb") as file:
    last_offset = len(file.read().rstrip(b"\0")) - 1
disk.add_bad_sector(path, last_offset - (8192 if os.environ.get("TEST_CONTROL") else 0))
tablet.start()
is_serving = poll_until(lambda: tablet.get("order/29")[0] == 200, 45) is not None
log_message(describe_node(tablet))
if not is_serving:
    status = tablet.get_status()
    finish_check([f"the tablet is {status['state']} 45 s after its start, with {status['merged_blocks']} of 31 blocks: "
                  f"GET returns {tablet.get('order/29')[0]}, and PUT {tablet.send('PUT', '/v1/kv/next', b'x')[0]}"])
finish_check([] if tablet.compute_state_digest() == expected_digest else ["the state differs from that before the stop"])
