#!/usr/bin/env python3
"""Two tablets have no relay. One writes, and is wiped once the other has the write.
The other is then revoked. It has the only copy, so it must not advise a wipe.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

relay, = start_relays(1)
writer = Node("writer", peers=[relay])
carrier = Node("carrier", peers=[relay, writer])
wait_for_convergence([relay, writer, carrier])
stop_node(relay)
writer.put("orders/1", "completed")
wait_until(lambda: carrier.get("orders/1") == (200, "completed"), 100, "set-up: the carrier has the write")
wipe_node(writer)
stop_node(carrier)
relay.start()
run_cli("fleet", "revoke", CA_DIRECTORY, "--name", carrier.name, "--data", relay.data_directory)
carrier.start()
wait_until(lambda: carrier.get_status()["health"]["code"] == "revoked", 60, "the carrier learns of its revocation")
require(relay.get("orders/1")[0] != 200, "set-up: the relay has the write")
action = carrier.get_status()["health"]["action"]
finish_check([f"the holder of the only copy advises: {action}"] if action.startswith("Wipe") else [])
