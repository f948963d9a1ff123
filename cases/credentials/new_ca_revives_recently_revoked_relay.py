#!/usr/bin/env python3
"""After a change of CA, a node must not wait for a relay whose revocation it has saved, also if it was killed just after
that revocation, or is upgraded from the previous release in the same restart.

Observed: wait=relay on the only relay times out, and a wiped tablet waits for the revoked relay.
TEST_CONTROL=1 lets the current release run for 7 s with the revocation before the change of CA.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *


def check_change_of_ca(prefix: str, first_binary: str) -> list[str]:
    """Returns the faults."""
    relay = Node(f"{prefix}-relay", "relay", initialize=True, binary=first_binary)
    retired_relay = Node(f"{prefix}-retired", "relay", peers=[relay], binary=first_binary)
    tablet = Node(f"{prefix}-tablet", peers=[relay], binary=first_binary)
    wait_for_convergence([relay, retired_relay, tablet])
    stop_node(retired_relay)
    time.sleep(1)
    run_cli("fleet", "revoke", CA_DIRECTORY, "--name", retired_relay.name, "--api", f"127.0.0.1:{relay.api_port}")
    time.sleep(0.2 if first_binary == BINARY else 7)
    for node in relay, tablet:
        node.kill() if first_binary == BINARY else stop_node(node)
        node.binary = BINARY
    if os.environ.get("TEST_CONTROL") == "1":
        relay.start(), tablet.start()
        time.sleep(7)
        stop_node(relay), stop_node(tablet)
    run_cli("fleet", "init", ca_directory := f"{CA_DIRECTORY}-{prefix}")
    for node, role in (relay, "relay"), (tablet, "tablet"):
        run_cli("fleet", "enroll", ca_directory, "--name", node.name, "--role", role, "--out", node.credentials, "--force")
        node.start()
    wait_for_convergence([relay, tablet])
    failures = []
    if (status := relay.send("PUT", "/v1/kv/order/1?wait=relay&timeout=10", b"open")[0]) != 200:
        failures.append(f"{prefix}: wait=relay on the only relay returns {status}, although a tablet is connected")
    wipe_node(tablet)
    tablet.start()
    if poll_until(lambda: tablet.get_status()["state"] == "ready", 60) is None:
        failures.append(f"{prefix}: after 60 s, the wiped tablet still waits for {tablet.get_status()['awaited_devices']}")
    return failures


set_up()
finish_check(check_change_of_ca("killed", BINARY) + check_change_of_ca("upgraded", build_release("caf0db8")))
