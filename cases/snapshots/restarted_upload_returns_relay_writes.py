#!/usr/bin/env python3
"""A tablet has pruned writes that only its neighbour has confirmed, so the relay takes its state over a slow uplink. Meanwhile the tablet
receives 3 MB of new writes from that relay. It then restarts before its upload has ended.

Expected: the rest of the upload has only what the relay lacks (guarantees.md, 4). TEST_CONTROL=1 leaves the restart out.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL, FLAGS, UPLINK_BYTES_PER_S = os.environ.get("TEST_CONTROL") == "1", ["--retention-bytes", "60000"], 125_000
VALUE_BYTES, OFFLINE_BYTES, FLEET_VALUE_BYTES, FLEET_BYTES = 8000, 4_800_000, 50_000, 3_000_000


class Uplink(Link):
    """Counts and limits the bytes of the dialling node."""

    def _forward(self, source, sink, downstream):
        return super()._forward(source, sink, not downstream)


relay, = start_relays(1)
link = Uplink(relay, UPLINK_BYTES_PER_S)
tablet = Node("tablet", peers=[link], flags=FLAGS)
neighbour = Node("neighbour", peers=[tablet], flags=FLAGS)
wait_for_convergence([relay, tablet, neighbour])
link.set_enabled(False)
write_overwrites(tablet, OFFLINE_BYTES, VALUE_BYTES, OFFLINE_BYTES, "site/")
wait_until(lambda: tablet.get_status()["pruned_blocks"] > OFFLINE_BYTES // VALUE_BYTES * 0.9, 30, "set-up: the prune of the offline writes")
stop_node(neighbour)

link.set_enabled(True)
tablet.call("POST", "/v1/network-changed")
wait_until(lambda: link.byte_count > OFFLINE_BYTES / 10, 60, "set-up: a tenth of the upload")
write_overwrites(relay, FLEET_BYTES, FLEET_VALUE_BYTES, FLEET_BYTES, "fleet/")
wait_until(lambda: tablet.send("GET", f"/v1/kv/fleet/{FLEET_BYTES // FLEET_VALUE_BYTES - 1:06d}")[0] == 200, 30, "set-up: the relay's writes on the tablet")
log_message(f"{link.byte_count} bytes are uploaded")
require(link.byte_count < OFFLINE_BYTES * 0.9, f"set-up: the upload has {link.byte_count} bytes before the restart")
if not IS_CONTROL:
    tablet.kill()
    tablet.start()
elapsed_s = poll_until(lambda: has_converged([relay, tablet]), 90)
log_message(f"{link.byte_count} bytes are uploaded after {elapsed_s} s;", describe_node(relay))
is_correct = elapsed_s is not None and link.byte_count < 1.25 * OFFLINE_BYTES
finish_check([] if is_correct else [f"the tablet has uploaded {link.byte_count} bytes for {OFFLINE_BYTES} that the relay lacked; convergence after {elapsed_s} s"])
