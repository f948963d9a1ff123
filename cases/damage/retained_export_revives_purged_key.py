#!/usr/bin/env python3
"""A tablet of the first release has taken a snapshot, and one bit flips in its index catalog at the upgrade, so it retains that index and catches up.
The fleet deletes a key and purges its tombstone. `dagkv export --staged` must omit the deleted value, since its import would revive the key.

TEST_CONTROL=1 purges no tombstone.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from upgrade import *
import glob

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"

site = SiteFleet()
relay, tablet = site.relays[0], site.ahead
relay.put("order/1", "open")
site.disconnect_tablets()
site.send_snapshot_to_ahead()
site.behind_link.set_enabled(True), site.ahead_link.set_enabled(True)
wait_for_convergence(site.nodes)
for node in site.nodes:
    stop_node(node)
    node.binary = BINARY
for path in glob.glob(f"{tablet.data_directory}/index/CATALOG*"):
    with open(path, "r+b") as catalog:
        os.pwrite(catalog.fileno(), bytes([catalog.read()[20] ^ 1]), 20)
for node in site.relays:
    node.flags += [] if IS_CONTROL else ["--tombstone-retention", "4s"]
for node in site.nodes:
    node.start()
wait_for_convergence(site.nodes)
require("rebuilding the index" in read_log(tablet), "set-up: the tablet has not retired its store")
require(tablet.get("order/1") == (200, "open"), "set-up: the tablet has not merged order/1 again")
relay.delete("order/1")
wait_for_convergence(site.nodes)
if not IS_CONTROL:
    require(poll_until(lambda: b"deleted" not in tablet.send("GET", "/v1/versions/order/1")[1], 90) is not None, "set-up: the tombstone is not purged")
exported = run_cli("export", "--data", tablet.data_directory, "--staged")
relay.call("POST", "/v1/import", exported.encode())
finish_check([] if relay.get("order/1")[0] == 404 else [f"the import has revived the deleted key order/1: the export is {exported[:200]}"])
