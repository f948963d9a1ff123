#!/usr/bin/env python3
"""A tablet is killed during a snapshot download, and its sender is restored from an old backup. The restarted tablet must continue
the download with the other relay, which has the same state as the sender had, and must not receive the saved chunks again.

Observed: it resumes with the saved sender, installs that old state, and starts again. TEST_CONTROL=1 leaves the sender stopped.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

BACKUP_PATH = f"{WORK_DIRECTORY}/backup.tar"

other, sender = start_relays(2, flags=["--snapshot-min-bytes", "100000"])
other.put("orders/00001", "old")
wait_for_convergence([other, sender])
with open(BACKUP_PATH, "wb") as backup:
    backup.write(sender.send("GET", "/v1/backup")[1])
for _ in range(5):
    other.call("POST", "/v1/import", "".join(json.dumps({"key": f"orders/{index:05}", "value": make_random_text(500)}) + "\n" for index in range(12000)).encode())
wait_for_convergence([other, sender])
other_link, sender_link = Link(other, 400_000), Link(sender, 400_000)
other_link.set_enabled(False)
tablet = Node("tablet", peers=[other_link, sender_link])
require(poll_until(lambda: tablet.get_status().get("snapshot_bytes", 0) > 3e6, 60) is not None, "set-up: the tablet has not saved 3 MB of the 5 MB snapshot")
tablet.kill()
wipe_node(sender)
if not os.environ.get("TEST_CONTROL"):
    run_cli("restore", "--data", sender.data_directory, BACKUP_PATH)
    sender.peers = [Link(other, 100_000).port]
    sender.start()
other_link.set_enabled(True)
tablet.start()
wait_for_convergence([other, tablet])
log_message(describe_node(tablet))
finish_check([f"the tablet had saved 3 MB of 5 MB, and received {other_link.byte_count / 1e6:.1f} MB more"] if other_link.byte_count > 3.5e6 else [])
