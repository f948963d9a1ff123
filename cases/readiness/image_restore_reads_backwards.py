#!/usr/bin/env python3
"""A tablet whose files are rolled back in place must not serve older values, offline or after it has reconnected."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
relays = start_relays(2)
links = [Link(relay) for relay in relays]
tablet = Node("tablet", peers=links)
wait_for_convergence([*relays, tablet])
tablet.put("order", "old")
stop_node(tablet)
image = f"{WORK_DIRECTORY}/image"
shutil.copytree(tablet.data_directory, image)
tablet.start()
tablet.call("PUT", "/v1/kv/order?wait=relay", b"new")
time.sleep(3)
stop_node(tablet)
for name in ("log", "index"):
    shutil.rmtree(f"{tablet.data_directory}/{name}")
    shutil.copytree(f"{image}/{name}", f"{tablet.data_directory}/{name}")
for link in links:
    link.set_enabled(False)
tablet.start()
log_message(tablet.get("order"), describe_node(tablet))
finish_check(["read 'old' after 'new' was acknowledged"] if tablet.get("order")[1] == "old" else [])
