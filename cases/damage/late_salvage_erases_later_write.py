#!/usr/bin/env python3
"""A tablet reports writes as lost, since their sectors are unreadable. The technician writes the key again, and a relay confirms that.
When the sectors become readable, the later write must stay, as the value or as a conflict.

A device with a fast clock has once written the key, so each write of it has the time of its predecessor plus one.
The tablet runs on ext4 over a block device with bad sectors. TEST_CONTROL=1 gives that device a correct clock.
"""
import glob, os, re, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from failing_disk import *

KEY = "order/1"


def add_bad_sectors(marker: bytes) -> None:
    locations = []
    for path in list_block_files(tablet):
        with open(path, "rb") as file:
            locations += [(path, match.start()) for match in re.finditer(re.escape(marker), file.read())]
    require(len(locations) == 4, f"set-up: the log and the journal have {len(locations)} instances of the write, expected 4")
    for path, offset in locations:
        disk.add_bad_sector(path, offset)


def list_live_values(node: Node) -> list[str]:
    return [version.get("value", "(draft)") for version in node.call("GET", f"/v1/versions/{KEY}")["versions"]]


relay = start_relays(1)[0]
link, disk = Link(relay), FailingDisk()
tablet = Node("tablet", peers=[link], data_directory=f"{disk.mount_point}/data")
clock_error_s = 0 if os.environ.get("TEST_CONTROL") else 3600
import_concurrent_writes(relay, [("other-tablet", KEY, b"open")], int((time.time() + clock_error_s) * 1000))
wait_for_convergence([relay, tablet])
time.sleep(3)
link.set_enabled(False)
first_draft = os.urandom(1500)
tablet.call("PUT", "/v1/kv/before", os.urandom(1500))
tablet.call("PUT", f"/v1/kv/{KEY}", first_draft)
tablet.put(KEY, "second draft")  # It shares the sectors of the end of first_draft.
for index in range(6):
    tablet.call("PUT", f"/v1/kv/padding/{index}", os.urandom(1500))
time.sleep(3)
tablet.kill()
add_bad_sectors(first_draft[-40:-8])

link.set_enabled(True)
tablet.start()
wait_until(lambda: relay.send("GET", "/v1/kv/padding/5")[0] == 200, 90, "set-up: the upload of the intact writes")
wait_for_convergence([relay, tablet])
log_message(describe_node(tablet))
require(list_live_values(tablet) == ["open"], f"set-up: the live values are {list_live_values(tablet)}, expected the loss of both drafts")
tablet.call("PUT", f"/v1/kv/{KEY}?wait=relay", b"final")

disk.bad_offsets = set()
wait_until(lambda: not glob.glob(f"{tablet.data_directory}/log/*"), 90, "set-up: the salvage of the kept file")
time.sleep(3)
wait_for_convergence([relay, tablet])
live_values = {node.name: list_live_values(node) for node in (tablet, relay)}
log_message(live_values)
finish_check([f"{name} has the live values {values}, expected the later, confirmed write 'final'" for name, values in live_values.items() if "final" not in values])
