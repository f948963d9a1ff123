#!/usr/bin/env python3
"""An offline tablet writes one value and then imports the same 90,000 small keys twice. Both copies of that value are destroyed.
Once it reaches its relay, it must reissue the imports and serve again within 60 s.

TEST_CONTROL=1 imports 1,000 keys."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
KEY_COUNT = 1000 if IS_CONTROL else 90_000


relay = start_relays(1)[0]
link = Link(relay)
tablet = Node("tablet", peers=[link])


def import_keys(node: Node, value: str) -> None:
    node.call("POST", "/v1/import", "".join(json.dumps({"key": f"part/{index}", "value": value}) + "\n" for index in range(KEY_COUNT)).encode())


wait_for_convergence([relay, tablet])
link.set_enabled(False)
photo = os.urandom(300_000)
tablet.call("PUT", "/v1/kv/photo", photo)
import_keys(tablet, "listed")
import_keys(tablet, "counted")
time.sleep(1)
stop_node(tablet)
require(damage_all_copies(tablet, photo[150_000:150_024]) >= 2, "set-up: the value does not have two copies")
link.set_enabled(True)
tablet.start()
wait_until(lambda: tablet.get_status()["lost_blocks"] > 0, 90, "set-up: the tablet reports the loss")
elapsed_s = poll_until(lambda: has_converged([relay, tablet]), 60)
log_message(f"elapsed_s={elapsed_s}, {tablet.get_cpu_seconds():.0f} s of CPU time")
finish_check([] if elapsed_s is not None else [f"60 s after the reissue began, {describe_node(tablet)}"])
