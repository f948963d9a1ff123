#!/usr/bin/env python3
"""An offline tablet writes a key and then deletes it. The write's two sectors are unreadable until the relay has purged the tombstone. The key must stay deleted.

The tablet runs on ext4 over a block device with bad sectors. A second key is overwritten by the tablet and then by the relay,
and must get no conflict. TEST_CONTROL=1 has no bad sector.
"""
import glob, os, re, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from failing_disk import *


def add_bad_sectors(marker: bytes) -> None:
    locations = []
    for path in list_block_files(tablet):
        with open(path, "rb") as file:
            locations += [(path, match.start()) for match in re.finditer(re.escape(marker), file.read())]
    require(len(locations) == 4, f"set-up: the log and the journal have {len(locations)} instances of the write, expected 4")
    for path, offset in locations:
        disk.add_bad_sector(path, offset)


def is_purged(node: Node) -> bool:
    status, _, headers = node.send("GET", "/v1/kv/order/deleted")
    return status == 404 and "ETag" not in headers


relay = start_relays(1, flags=["--tombstone-retention", "5s"])[0]
link, disk = Link(relay), FailingDisk()
tablet = Node("tablet", peers=[link], data_directory=f"{disk.mount_point}/data")
wait_for_convergence([relay, tablet])
time.sleep(3)
link.set_enabled(False)
draft = os.urandom(1500)
tablet.call("PUT", "/v1/kv/before", os.urandom(1500))
tablet.call("POST", "/v1/batch", json.dumps({"operations": [
    {"key": "order/deleted", "value_base64": base64.b64encode(draft).decode()}, {"key": "order/edited", "value": "draft"}]}).encode())
for index in range(6):
    tablet.call("PUT", f"/v1/kv/padding/{index}", os.urandom(1500))
tablet.delete("order/deleted")
tablet.put("order/edited", "final")
time.sleep(3)
tablet.kill()
if not os.environ.get("TEST_CONTROL"):
    add_bad_sectors(draft[700:732])

link.set_enabled(True)
tablet.start()
wait_until(lambda: relay.get("order/edited") == (200, "final"), 90, "set-up: the upload of the intact writes")
relay.put("order/edited", "closed")
log_message(describe_node(tablet))
wait_until(lambda: is_purged(relay) and is_purged(tablet), 90, "set-up: the purge", 0.5)
wait_for_convergence([relay, tablet])
log_message("the tombstone is purged")

disk.bad_offsets = set()
stop_node(tablet)
tablet.start()  # A start reads the retired files without the backoff.
poll_until(lambda: not glob.glob(f"{tablet.data_directory}/log/*"), 20)
time.sleep(3)
wait_for_convergence([relay, tablet])
log_message(describe_node(tablet))
failures = []
for node in (tablet, relay):
    if node.send("GET", "/v1/kv/order/deleted")[:2] == (200, draft):
        failures.append(f"{node.name} returns the value that the tablet had deleted")
    if b"draft" in node.send("GET", "/v1/versions/order/edited")[1]:
        failures.append(f"{node.name} has a conflict with the value that the tablet had overwritten")
finish_check(failures)
