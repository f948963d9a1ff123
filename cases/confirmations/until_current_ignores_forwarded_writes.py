#!/usr/bin/env python3
"""A node on which `dagkv status --until-current` has succeeded must be safe to wipe, also if it holds the only copy of another device's writes.

relay-1 has lost its uplink. A tablet writes to it with ?wait=relay, and is wiped. The uplink returns at 100 kB/s.
As in the runbook, relay-1 is emptied once `--until-current` succeeds on it.
Observed: the command succeeds at once, since it counts only the node's own writes, and the tablet's writes are lost.
With TEST_CONTROL=1 the same writes are made on relay-1 itself.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))
WRITE_COUNT = 40


class UploadLimitedLink(Link):
    """Applies rate_bytes_per_s to the bytes that the dialling node sends."""

    def _forward(self, source, sink, downstream):
        super()._forward(source, sink, not downstream)


[relay] = start_relays(1)
uplink = UploadLimitedLink(relay, 100_000)
depot_relay = Node("relay-1", "relay", peers=[uplink])
tablet = Node("tablet", peers=[depot_relay])
wait_for_convergence([relay, depot_relay, tablet])

uplink.set_enabled(False)
if IS_CONTROL:
    wipe_node(tablet)
    for index in range(WRITE_COUNT):
        depot_relay.put(f"photo/{index}", make_random_text(50_000))
else:
    for index in range(WRITE_COUNT):
        tablet.call("PUT", f"/v1/kv/photo/{index}?wait=relay", make_random_text(50_000).encode())
    wipe_node(tablet)

uplink.set_enabled(True)
start_time = time.monotonic()
output = run_cli("status", "--data", depot_relay.data_directory, "--until-current").splitlines()[0]
log_message(f"after {time.monotonic() - start_time:.1f} s: {output}")
time.sleep(8)  # Longer than the 5 s for which a backlog counts as in flight.
log_message(describe_node(depot_relay))
wipe_node(depot_relay)
time.sleep(10)
lost_count = sum(relay.get(f"photo/{index}")[0] != 200 for index in range(WRITE_COUNT))
finish_check([f"--until-current succeeded on relay-1, and its wipe lost {lost_count} of {WRITE_COUNT} acknowledged writes"] if lost_count else [])
