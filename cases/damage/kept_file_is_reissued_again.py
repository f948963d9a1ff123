#!/usr/bin/env python3
"""An offline tablet is restarted 20 times, and loses one write to bad sectors. After the repair, another restart must not repeat its old writes.

The tablet runs on ext4 over a block device, and the sectors stay bad. The relay overwrites one of the repaired writes, and deletes and
purges another, and the tablet prunes them. TEST_CONTROL=1 restarts the offline tablet only 5 times.
"""
import glob, os, re, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from failing_disk import *

RESTART_COUNT = 5 if os.environ.get("TEST_CONTROL") else 20


def add_bad_sectors(marker: bytes) -> None:
    locations = []
    for path in glob.glob(f"{tablet.data_directory}/log/*"):
        with open(path, "rb") as file:
            locations += [(path, match.start()) for match in re.finditer(re.escape(marker), file.read())]
    require(len(locations) == 2, f"set-up: the log has {len(locations)} instances of the write, expected 2")
    for path, offset in locations:
        disk.add_bad_sector(path, offset)


def is_purged(node: Node) -> bool:
    status, _, headers = node.send("GET", "/v1/kv/order/deleted")
    return status == 404 and "ETag" not in headers


relay = start_relays(1, flags=["--tombstone-retention", "5s"])[0]
link, disk = Link(relay), FailingDisk()
tablet = Node("tablet", peers=[link], data_directory=f"{disk.mount_point}/data", flags=["--retention-bytes", str(4 << 20)])
wait_for_convergence([relay, tablet])
time.sleep(3)
link.set_enabled(False)
lost_value = os.urandom(1500)
tablet.call("PUT", "/v1/kv/lost", lost_value)
for index in range(6):
    tablet.call("PUT", f"/v1/kv/padding/{index}", os.urandom(1500))
tablet.put("order/deleted", "draft")
tablet.put("order/edited", "draft")
for index in range(RESTART_COUNT):
    tablet.kill()
    tablet.start()
    tablet.put(f"visit/{index}", "done")
time.sleep(3)
tablet.kill()
add_bad_sectors(lost_value[700:732])

link.set_enabled(True)
tablet.start()
wait_until(lambda: relay.get(f"visit/{RESTART_COUNT - 1}")[0] == 200 and relay.get("order/edited")[0] == 200, 90, "set-up: the upload of the intact writes")
wait_for_convergence([relay, tablet])
relay.put("order/edited", "closed")
relay.delete("order/deleted")
wait_until(lambda: is_purged(relay) and is_purged(tablet), 90, "set-up: the purge", 0.5)
merged_count = tablet.get_status()["merged_blocks"]
write_overwrites(relay, 80 << 20)
wait_for_convergence([relay, tablet])
wait_until(lambda: tablet.get_status()["pruned_blocks"] >= merged_count, 40, "set-up: the pruning of the repaired writes")
log_message(describe_node(tablet))
run_cli("acknowledge-loss", "--data", tablet.data_directory)

stop_node(tablet)
tablet.start()
poll_until(lambda: relay.get("order/deleted")[0] == 200, 40)
wait_for_convergence([relay, tablet])
log_message(describe_node(tablet))
failures = ["the tablet reports the acknowledged loss again"] if tablet.get_status().get("lost_blocks") else []
for node in (tablet, relay):
    if node.get("order/deleted")[0] == 200:
        failures.append(f"{node.name} returns the deleted value")
    if b"draft" in node.send("GET", "/v1/versions/order/edited")[1]:
        failures.append(f"{node.name} has a conflict with the overwritten value")
finish_check(failures)
