#!/usr/bin/env python3
"""wait=relay ends once a relay has saved the write, also through other tablets. A site tablet reaches the relay only through a gateway tablet.
During an outage of the gateway's link both prune the write, so the relay later gets it in a snapshot. The wait must end within 60 s of that.
TEST_CONTROL=1 keeps the default retention, so that nothing is pruned."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

KEY = "orders/1042/signature"
flags = [] if os.environ.get("TEST_CONTROL") == "1" else ["--retention-bytes", str(8 << 20)]
relay, = start_relays(1)
link = Link(relay)
gateway = Node("gateway", peers=[link], flags=flags)
tablet = Node("tablet", peers=[gateway], flags=flags)
wait_for_convergence([relay, gateway, tablet])
link.set_enabled(False)


def put_with_relay_wait(statuses):
    with contextlib.suppress(OSError, http.client.HTTPException):
        statuses.append(tablet.send("PUT", f"/v1/kv/{KEY}?wait=relay", b"signed")[0])


statuses = []
threading.Thread(target=put_with_relay_wait, args=(statuses,), daemon=True).start()
wait_until(lambda: gateway.get(KEY)[0] == 200, 30, "the write on the gateway")
tablet.import_chain(generate_orders(20000, 1))
write_overwrites(tablet, 100 << 20)
require(not flags or poll_until(lambda: all(node.get_status()["pruned_blocks"] > 2 for node in (gateway, tablet)), 60) is not None, "set-up: the tablets did not prune")
require(not statuses, f"set-up: the wait ended during the outage with {statuses}")
link.set_enabled(True)
require(poll_until(lambda: relay.get(KEY)[0] == 200, 60) is not None, "set-up: the relay did not get the write")
log_message(describe_node(relay))
poll_until(lambda: statuses, 60)
finish_check([] if statuses == [200] else [f"the relay has had the write for 60 s, and the responses to wait=relay are {statuses}"])
