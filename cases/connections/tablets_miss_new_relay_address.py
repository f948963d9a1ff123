#!/usr/bin/env python3
"""Tablets must learn a relay's new address from the relay that they are connected to, so that they survive the loss of the latter.

relay-1 restarts on another address, and reconnects to relay-0, the seed. 90 s later relay-0 is killed, and relay-1 takes a write.
Expected: every tablet converges with relay-1 within 60 s.
Observed: about half of the tablets never dial relay-1, because they request a member list only every 7.5 to 15 minutes, even without a standby.
With TEST_CONTROL=1, relay-1 restarts on its old address.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

TABLET_COUNT = 20


def list_connected_peers(node):
    return sorted(peer["name"] for peer in node.get_status()["peers"] if peer["connected"])


seed_relay, moved_relay = start_relays(2, discovery=True)
tablets = [Node(f"tablet-{index}", peers=[seed_relay], discovery=True) for index in range(TABLET_COUNT)]
wait_for_convergence([seed_relay, moved_relay, *tablets])
require(poll_until(lambda: all(len(list_connected_peers(tablet)) == 2 for tablet in tablets), 30) is not None, "set-up: a tablet has no standby")
time.sleep(30)  # The member requests that follow a start have ended by then.

stop_node(moved_relay)
if not os.environ.get("TEST_CONTROL"):
    moved_relay.port = allocate_port()
moved_relay.start()
require(poll_until(lambda: "relay-1" in list_connected_peers(seed_relay), 10) is not None, "set-up: relay-1 has not reconnected to relay-0")
for index in range(90):
    tablets[index % TABLET_COUNT].put(f"order/{index}", "open")
    time.sleep(1)
wait_for_convergence([seed_relay, moved_relay, *tablets])
log_message(sum(len(list_connected_peers(tablet)) < 2 for tablet in tablets), "tablets have no standby, 90 s after the restart of relay-1")

seed_relay.kill()
moved_relay.put("order/last", "assigned")
elapsed_s = poll_until(lambda: has_converged([moved_relay, *tablets]), 60)
stale_tablets = [tablet for tablet in tablets if tablet.get("order/last")[0] != 200]
log_message("convergence:", elapsed_s)
for tablet in stale_tablets[:2]:
    log_message(describe_node(tablet))
finish_check([f"{len(stale_tablets)} of {TABLET_COUNT} tablets lack the write of the reachable relay-1 after 60 s"] if elapsed_s is None else [])
