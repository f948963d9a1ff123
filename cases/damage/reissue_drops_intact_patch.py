#!/usr/bin/env python3
"""One flipped bit hides an offline tablet's intact patch. After force-ready the technician patches another member of that document.
Once the tablet has reissued its hidden writes, the document must have both members: the second patch has not seen the first.

The bit is in a block of a neighbour that is out of reach at the reissue, and returns later. All clocks are correct. TEST_CONTROL=1 flips no bit.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *


def patch_document(node: Node, key: str, **members: str) -> None:
    run_cli("patch", key, json.dumps(members), "--data", node.data_directory)


def read_document(node: Node, key: str) -> dict:
    return json.loads(run_cli("get", "--document", key, "--data", node.data_directory))


relay = start_relays(1)[0]
tablet_link, neighbour_link = Link(relay), Link(relay)
neighbour = Node("neighbour", peers=[neighbour_link])
tablet = Node("tablet", peers=[tablet_link, neighbour])
for key in ("order/1", "order/2"):
    patch_document(relay, key, status="open")
wait_for_convergence([relay, tablet, neighbour])
tablet_link.set_enabled(False), neighbour_link.set_enabled(False)
photo = os.urandom(300_000)  # A small record has a second copy.
neighbour.call("PUT", "/v1/kv/photo", photo)
wait_for_convergence([tablet, neighbour])
stop_node(neighbour)
for key in ("order/1", "order/2"):
    patch_document(tablet, key, parts="2 valves")
time.sleep(3)
tablet.kill()
if not os.environ.get("TEST_CONTROL"):
    require(damage_marker(tablet, photo[700:732]) == 1, "set-up: the log does not have the neighbour's block")

tablet.start()
log_message(describe_node(tablet))
if tablet.get_status()["state"] != "ready":
    run_cli("force-ready", "--data", tablet.data_directory)
patch_document(tablet, "order/1", status="done")
tablet_link.set_enabled(True)
wait_until(lambda: "parts" in read_document(relay, "order/2"), 90, "set-up: the upload of the hidden writes", 0.5)
log_message(describe_node(tablet))
neighbour_link.set_enabled(True)
neighbour.start()
wait_for_convergence([relay, tablet, neighbour])
time.sleep(5)
expected, failures = {"status": "done", "parts": "2 valves"}, []
for node in (tablet, relay):
    if (document := read_document(node, "order/1")) != expected:
        version_count = len(node.call("GET", "/v1/versions/order/1")["versions"])
        failures.append(f"{node.name} has {document} in {version_count} live version and {node.get_status()['staged_blocks']} staged blocks, expected {expected}")
finish_check(failures)
