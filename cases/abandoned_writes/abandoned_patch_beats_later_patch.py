#!/usr/bin/env python3
"""A client gets a ticket and sends a patch, which is delayed, as in a proxy's queue. It gives up, and writes another patch on the same node, which is
acknowledged. The delayed patch then arrives with its ticket. It must not change what the later patch has written.

1. The delayed patch is a saved form ("previous") with the status "completed" and rank 3. The later one sets "on hold" with rank 2.
2. The delayed patch assigns a technician. The later one replaces the object "assignment" whole.

Both documents were created by a patch. TEST_CONTROL=1 creates them with a put.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"


def create_document(node: Node, key: str, members: dict) -> None:
    node.call(*(("PUT", f"/v1/kv/{key}") if IS_CONTROL else ("PATCH", f"/v1/documents/{key}")), json.dumps(members).encode())


def send_operation(node: Node, ticket: str, operation: dict) -> int:
    return node.send("POST", f"/v1/batch?ticket={ticket}", json.dumps({"operations": [operation]}).encode())[0]


def check_delayed_patch(node: Node, key: str, members: dict, delayed: dict, later: dict) -> list[str]:
    create_document(node, key, members)
    delayed_ticket = node.call("GET", "/v1/ticket")["ticket"]
    time.sleep(1.5)  # The client's timeout, which exceeds any grace period.
    require(send_operation(node, node.call("GET", "/v1/ticket")["ticket"], {"key": key, **later}) == 200, "set-up: the later patch was refused")
    expected = node.call("GET", f"/v1/documents/{key}")
    status = send_operation(node, delayed_ticket, {"key": key, **delayed})
    observed = node.call("GET", f"/v1/documents/{key}")
    return [] if observed == expected else [f"the delayed patch of {key} got {status} and left {observed}, expected {expected}"]


relay, = start_relays(1)
failures = check_delayed_patch(relay, "orders/1", {"status": "on site"},
                               {"previous": {"status": "on site"}, "value": '{"status":"completed"}', "ranks": {"status": 3}},
                               {"patch": {"status": "on hold"}, "ranks": {"status": 2}})
failures += check_delayed_patch(relay, "orders/2", {"assignment": {"team": "north"}},
                                {"patch": {"assignment": {"technician": "ana"}}},
                                {"patch": {"assignment": {"contractor": "acme"}}, "replace": ["/assignment"]})
finish_check(["; ".join(failures)] if failures else [])
