#!/usr/bin/env python3
"""A tablet with offline writes reconnects while its disk fails all reads. It must neither answer 404 for those writes nor report that it is current.

No byte on the disk changes. The tablet runs on ext4 over a block device that returns EIO. Its log, its index and OUTBOX are not in the
page cache, and FORMAT still is. TEST_CONTROL=1 fails no read.
"""
import glob, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from failing_disk import *

OUTAGE_DURATION_S, WRITE_COUNT = 40, 200

relay = start_relays(1, flags=["--snapshot-min-bytes", "-1"])[0]
link, disk = Link(relay), FailingDisk()
tablet = Node("tablet", peers=[link], data_directory=f"{disk.mount_point}/data")
orders = list(generate_orders(120000, 1))
relay.import_chain(orders)
wait_for_convergence([relay, tablet], 120)
link.set_enabled(False)
for index in range(WRITE_COUNT):
    tablet.put(f"report/{index:03d}", "completed")
time.sleep(5)

for pattern in ("log/*", "index/*", "OUTBOX"):
    for path in glob.glob(f"{tablet.data_directory}/{pattern}"):
        evict_pages(path)
disk.fails_all_reads = not os.environ.get("TEST_CONTROL")
log_message("statuses of the reads:", [tablet.get(order["key"])[0] for order in orders[:50000:5000]])
time.sleep(5)
link.set_enabled(True)
failures = []
if poll_until(lambda: tablet.get("report/000")[0] == 404, OUTAGE_DURATION_S - 5) is not None:
    time.sleep(3)
    status = tablet.get_status()
    if not status.get("lost_blocks"):
        failures.append(f"the tablet answers 404 for its acknowledged write, with health {status['health']['code']!r} and no lost_blocks")
if poll_until(lambda: tablet.get_status()["health"]["code"] == "current", 5) is not None and relay.get("report/000")[0] == 404:
    command = [BINARY, "status", "--until-current", "--timeout", "5s", "--data", tablet.data_directory]
    if subprocess.run(command, env=ENVIRONMENT, capture_output=True).returncode == 0:
        failures.append(f"status --until-current approves a wipe, and the relay has none of the {WRITE_COUNT} writes")
log_message(describe_node(tablet))
disk.fails_all_reads = False
finish_check(failures)
