#!/usr/bin/env python3
"""Two tablets have synced with each other at a site, and return to their relay over an uplink of 1 Mbit/s. The operator retires
both: on each, `dagkv status --until-current` and then a wipe. The command must succeed only when the device can be wiped,
so the relay must end with every write of both tablets. Default settings, and no fault.

TEST_CONTROL=1 leaves out the sync between the tablets."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
WRITE_COUNT, VALUE_BYTES, UPLINK_BYTES_PER_S = 50, 20_000, 125_000


class UplinkLimitedLink(Link):
    """Applies the rate limit to the bytes that the dialling node sends."""

    def _forward(self, source, sink, downstream):
        super()._forward(source, sink, not downstream)


def is_connected(node, peer):
    return any(entry["name"] == peer.name and entry["connected"] for entry in node.get_status()["peers"])


relay, = start_relays(1)
relay_link = UplinkLimitedLink(relay, UPLINK_BYTES_PER_S)
tablets = [Node("tablet-0", peers=[relay_link])]
tablets.append(Node("tablet-1", peers=[relay_link] if IS_CONTROL else [relay_link, tablets[0]]))
wait_for_convergence([relay, *tablets])
relay_link.set_enabled(False)
for index in range(WRITE_COUNT):
    for tablet in tablets:
        tablet.put(f"report/{tablet.name}/{index}", make_random_text(VALUE_BYTES))
if not IS_CONTROL:
    wait_for_convergence(tablets)
time.sleep(2)

relay_link.set_enabled(True)
wait_until(lambda: all(is_connected(tablet, relay) for tablet in tablets), 60, "set-up: the tablets reconnect to the relay")
for tablet in tablets:
    log_message(run_cli("status", "--until-current", "--data", tablet.data_directory).splitlines()[0])
    log_message(describe_node(tablet))
    wipe_node(tablet)
time.sleep(15)
log_message(describe_node(relay))
report_count = len(relay.send("GET", "/v1/kv?prefix=report/")[1].splitlines())
finish_check([f"`status --until-current` succeeded on each tablet, and after their wipes the fleet has {report_count} of their writes, expected {2 * WRITE_COUNT}"]
             if report_count != 2 * WRITE_COUNT else [])
