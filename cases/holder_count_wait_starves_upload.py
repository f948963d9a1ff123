#!/usr/bin/env python3
"""A relay of release 10de175 has confirmed a tablet's writes, and is wiped. The tablet has the only copy, and its connections are cut every 4 s.
The relay must have those writes within 60 s.

Each connection could carry all writes many times. With TEST_CONTROL=1 no connection is cut.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "lib"))
import namespace  # noqa: F401
from faults import *

CUT_INTERVAL_S = 4


def cut_connections() -> None:
    while not os.environ.get("TEST_CONTROL"):
        link._close(link.sockets)
        time.sleep(CUT_INTERVAL_S)


other_relay, relay = start_relays(2, binary=build_release("10de175"))
link = Link(relay)
tablet = Node("tablet", peers=[link])
wait_for_convergence([other_relay, relay, tablet])
stop_node(other_relay)
tablet.call("PUT", "/v1/kv/order/1?wait=relay", b"done")
link.set_enabled(False)
wipe_node(relay)
other_relay.start()
relay.start()
tablet.put("order/2", "done")
threading.Thread(target=cut_connections, daemon=True).start()
link.set_enabled(True)
elapsed_s = poll_until(lambda: relay.get_status()["heads_digest"] == tablet.get_status()["heads_digest"], 60)
log_message("upload:", elapsed_s, describe_node(relay), describe_node(tablet))
finish_check([f"{len(link.sockets) // 2 - 1} connections have not uploaded 2 writes in 60 s"] if elapsed_s is None else [])
