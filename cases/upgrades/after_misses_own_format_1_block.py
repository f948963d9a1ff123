#!/usr/bin/env python3
"""A tablet writes under the first release, takes a snapshot, and is upgraded.
A scan with ?after= and the CID of its own write must succeed without a peer.

TEST_CONTROL=1 writes under this release."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

first_binary = BINARY if os.environ.get("TEST_CONTROL") == "1" else build_release("fbfa372")
relay, = start_relays(1, binary=first_binary, flags=["--unconfirmed-snapshots"])
link = Link(relay)
tablet = Node("tablet", peers=[link], binary=first_binary)
wait_for_convergence([relay, tablet])
block = tablet.put("order/1", "done")["block"]
wait_for_convergence([relay, tablet])
relay.put("order/0", "open")
wait_for_convergence([relay, tablet])
link.set_enabled(False)
relay.import_chain({"key": f"churn/{index % 16}", "value": make_random_text(4096)} for index in range(6000))
link.set_enabled(True)
wait_for_convergence([relay, tablet])
require(tablet.get_counter("snapshots_installed") == 1, "set-up: the tablet took no snapshot")
for node in (relay, tablet):
    stop_node(node)
    node.binary = BINARY
    node.start()
relay.put("order/2", "open")
wait_for_convergence([relay, tablet])
stop_node(relay)
status, content, _ = tablet.send("GET", f"/v1/kv?prefix=order/&after={block}")
finish_check([] if status == 200 else [f"the scan after the tablet's own block returns {status}: {content[:160]!r}"])
