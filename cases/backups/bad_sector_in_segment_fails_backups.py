#!/usr/bin/env python3
"""One sector in the open log segment of a relay becomes unreadable. Each record in it has a second copy, and a peer has every block, so a backup must succeed within 60 s and restore whole.

TEST_CONTROL=1 has no bad sector.
"""
import glob, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from failing_disk import *


def take_backup() -> bool:
    status, content, _ = relay.send("GET", "/v1/backup")
    with open(backup_path, "wb") as backup:
        backup.write(content)
    return status == 200


disk, backup_path = FailingDisk(), f"{WORK_DIRECTORY}/backup.tar"
relay = start_relays(1, data_directory=f"{disk.mount_point}/data")[0]
tablet = Node("tablet", peers=[relay])
for index in range(30):
    relay.put(f"order/{index}", make_random_text(300))
wait_for_convergence([relay, tablet])
path = max(glob.glob(f"{relay.data_directory}/log/*.log"))
with open(path, "rb") as file:
    last_offset = len(file.read().rstrip(b"\0")) - 1
if not os.environ.get("TEST_CONTROL"):
    disk.add_bad_sector(path, last_offset - 8192)
relay.call("POST", "/v1/verify")
if poll_until(take_backup, 60, 3) is None:
    finish_check([f"every backup has failed for 60 s, while verify returns ok={relay.call('POST', '/v1/verify')['ok']} and the health is {relay.get_status()['health']['code']!r}"])
restored = Node("restored", "relay", flags=["--force-ready"], autostart=False)
run_cli("restore", backup_path, "--data", restored.data_directory)
restored.start()
wait_for_convergence([relay, restored])
finish_check([] if restored.compute_state_digest() == relay.compute_state_digest() else ["the restored state differs"])
