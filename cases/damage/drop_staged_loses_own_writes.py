#!/usr/bin/env python3
"""A wiped tablet fetches its own writes without their ancestor, and the only relay is then lost. drop-staged must keep those writes."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

set_up()
relay = Node("relay", "relay", initialize=True)
tablet = Node("tablet", peers=[relay])
wait_for_convergence([relay, tablet])
blocks = [tablet.put(f"orders/{index}", "done")["block"] for index in range(3)]
wait_for_convergence([relay, tablet])
stop_node(tablet)
shutil.rmtree(tablet.data_directory)
relay.set_faults(withhold=blocks[:1], mode="error")
tablet.start()
wait_until(lambda: tablet.get_status()["staged_blocks"] == 2, 60, "set-up: the tablet stages its writes")
stop_node(relay)
tablet.call("POST", "/v1/force-ready")
tablet.call("DELETE", "/v1/staged")
exported_keys = [json.loads(line)["key"] for line in tablet.send("GET", "/v1/staged")[1].splitlines()]
finish_check([f"{key} is neither readable nor exported" for key in ["orders/1", "orders/2"] if key not in exported_keys and tablet.get(key)[0] != 200])
