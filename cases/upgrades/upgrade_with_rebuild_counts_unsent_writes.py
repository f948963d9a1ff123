#!/usr/bin/env python3
"""A tablet of the first release has taken a snapshot and has unsent writes. Its index does not open at the upgrade.
unreplicated_blocks must count those writes while it is offline, and they must then reach the relay."""
import glob, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from upgrade import *

WRITE_COUNT = 10

site = SiteFleet()
relay, tablet = site.relays[0], site.ahead
site.disconnect_tablets()
site.send_snapshot_to_ahead()
for index in range(WRITE_COUNT):
    tablet.put(f"unsent/{index}", "done")
stop_node(tablet)
for path in glob.glob(f"{tablet.data_directory}/index/CATALOG*"):
    with open(path, "r+b") as catalog:
        os.pwrite(catalog.fileno(), bytes([catalog.read()[20] ^ 1]), 20)
for node in site.nodes:
    if node is not tablet:
        stop_node(node)
    node.binary = BINARY
    node.start()
failures = []
for start_number in 1, 2:
    if tablet.get_status()["unreplicated_blocks"] != WRITE_COUNT:
        failures.append(f"the offline tablet has {WRITE_COUNT} unsent writes at start {start_number}: {describe_node(tablet)}")
    stop_node(tablet)
    tablet.start()
site.ahead_link.set_enabled(True)
if poll_until(lambda: all(relay.get(f"unsent/{index}")[1] == "done" for index in range(WRITE_COUNT)) and not tablet.get_status()["unreplicated_blocks"], 90) is None:
    failures.append(f"the relay has not confirmed the unsent writes: {describe_node(tablet)}")
finish_check(failures)
