#!/usr/bin/env python3
"""The command "dagkv status --until-current" must succeed only when a peer has all writes of the device, so that it can be wiped.

A tablet uploads 30 writes of 64 kB to a depot relay whose uplink is down. That relay is lost, and is revoked (MODE=revoked) or replaced by a start on
an empty directory (MODE=replaced). The tablet then connects over a link of 100 kB/s, and is wiped as soon as the command succeeds.
TEST_CONTROL=1 stops the depot relay before the writes, so that it confirms none."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

WRITE_COUNT = 30


class UploadLink(Link):
    """A Link that applies rate_bytes_per_s to the bytes from the dialling node."""

    def _forward(self, source, sink, downstream):
        super()._forward(source, sink, not downstream)


is_control, mode = os.environ.get("TEST_CONTROL") == "1", os.environ.get("MODE", "revoked")
central_relay, = start_relays(1)
uplink = Link(central_relay)
depot_relay = Node("depot", "relay", peers=[uplink])
depot_link, cellular_link = Link(depot_relay), UploadLink(central_relay if mode == "revoked" else depot_relay, rate_bytes_per_s=100_000)
cellular_link.set_enabled(False)
tablet = Node("tablet", peers=[depot_link, cellular_link])
wait_for_convergence([central_relay, depot_relay, tablet])

uplink.set_enabled(False)
if is_control:
    depot_relay.kill()
for index in range(WRITE_COUNT):
    tablet.call("PUT", f"/v1/kv/photo/{index}", os.urandom(64_000))
if not is_control:
    wait_until(lambda: tablet.get_status()["unreplicated_blocks"] == 0, 30, "set-up: the depot relay confirms the writes")
wipe_node(depot_relay)
depot_link.set_enabled(False)
if mode == "revoked":
    run_cli("fleet", "revoke", CA_DIRECTORY, "--name", depot_relay.name, "--api", f"127.0.0.1:{central_relay.api_port}")
else:
    uplink.set_enabled(True)
    depot_relay.start()
    wait_for_convergence([central_relay, depot_relay]) if is_control else time.sleep(5)
cellular_link.set_enabled(True)
wait_until(lambda: any(peer["connected"] for peer in tablet.get_status()["peers"]), 30, "set-up: the tablet connects")
time.sleep(3)

log_message("revocations on the tablet:", tablet.call("GET", "/v1/revocations"))
output = run_cli("status", "--until-current", "--api", f"127.0.0.1:{tablet.api_port}")
log_message(describe_node(tablet))
log_message("fleet view:", [line for line in central_relay.send("GET", "/v1/fleet")[1].decode().splitlines() if '"name":"tablet"' in line])
wipe_node(tablet)
cellular_link.set_enabled(False)
time.sleep(5)
lost_count = sum(central_relay.send("GET", f"/v1/kv/photo/{index}")[0] != 200 for index in range(WRITE_COUNT))
finish_check([f"--until-current succeeded with {output.splitlines()[0]!r}, but {lost_count} of {WRITE_COUNT} acknowledged writes are on no other device"] if lost_count else [])
