#!/usr/bin/env python3
"""A tablet with offline writes reconnects while its disk fails all reads for 30 s. Once the disk works again, it must show and upload those writes.

No byte on the disk changes. The tablet runs on ext4 over a block device that returns EIO. Its log and index are not in the page cache,
and its small files, such as FORMAT, still are. TEST_CONTROL=1 fails no read.
"""
import glob, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from failing_disk import *

OUTAGE_DURATION_S, WRITE_COUNT = 30, 200


def list_lost_keys(node: Node) -> list[str]:
    return [key for key, value in written.items() if node.get(key) != (200, value)]


relay = start_relays(1, flags=["--snapshot-min-bytes", "-1"])[0]
link, disk = Link(relay), FailingDisk()
tablet = Node("tablet", peers=[link], data_directory=f"{disk.mount_point}/data")
orders = list(generate_orders(120000, 1))
relay.import_chain(orders)
wait_for_convergence([relay, tablet], 120)
link.set_enabled(False)
written = {f"report/{index:03d}": make_random_text(200) for index in range(WRITE_COUNT)}
for key, value in written.items():
    tablet.put(key, value)
time.sleep(5)

for path in glob.glob(f"{tablet.data_directory}/log/*") + glob.glob(f"{tablet.data_directory}/index/*"):
    evict_pages(path)
disk.fails_all_reads = not os.environ.get("TEST_CONTROL")
log_message("statuses of the reads:", [tablet.get(order["key"])[0] for order in orders[:50000:5000]])
time.sleep(5)
link.set_enabled(True)
time.sleep(OUTAGE_DURATION_S - 5)
disk.fails_all_reads = False
log_message(describe_node(tablet), "kept files:", len(glob.glob(f"{tablet.data_directory}/log/*")))

poll_until(lambda: not list_lost_keys(relay) and not list_lost_keys(tablet), 60, 2)
log_message(describe_node(tablet), "kept files:", len(glob.glob(f"{tablet.data_directory}/log/*")))
finish_check([f"60 s after the outage, {node.name} lacks {len(lost_keys)} of the {WRITE_COUNT} acknowledged writes"
              for node in (tablet, relay) if (lost_keys := list_lost_keys(node))])
