#!/usr/bin/env python3
"""A node that refuses a revoked device must send it its revocation, whichever end has dialled, so that the device reports the health code revoked.

A depot relay behind NAT dials a public relay, which is then revoked through the depot relay. The public relay cannot dial back.
TEST_CONTROL=1 makes the depot relay's advertised address reachable."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

public_relay, = start_relays(1, discovery=True)
flags = [] if os.environ.get("TEST_CONTROL") == "1" else ["--advertise", f"127.0.0.1:{allocate_port()}"]
depot_relay = Node("depot", "relay", peers=[public_relay], discovery=True, flags=flags)
tablet, depot_tablet = Node("tablet", peers=[public_relay], discovery=True), Node("depot-tablet", peers=[depot_relay])
wait_for_convergence([public_relay, depot_relay, tablet, depot_tablet])

run_cli("fleet", "revoke", CA_DIRECTORY, "--name", public_relay.name, "--api", f"127.0.0.1:{depot_relay.api_port}")
failures = []
if poll_until(lambda: public_relay.get_status()["health"]["code"] == "revoked", 60) is None:
    errors = [peer.get("last_error") for peer in depot_relay.get_status()["peers"] if peer["name"] == public_relay.name]
    write_status = tablet.send("PUT", "/v1/kv/order/1?wait=relay&timeout=5", b"done")[0]
    failures.append(f"after 60 s of refusals {errors}, the revoked relay has health {public_relay.get_status()['health']['code']}; "
                    f"its tablet has health {tablet.get_status()['health']['code']}, and a write with wait=relay returns {write_status}")
finish_check(failures)
