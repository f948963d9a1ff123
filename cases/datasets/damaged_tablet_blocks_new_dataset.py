#!/usr/bin/env python3
"""A tablet loses its saved statements, and restarts offline. It then gets them back from the relay. The fleet has never changed its CA.

Expected: "fleet dataset" creates another dataset. TEST_CONTROL=1 keeps the statements."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from depots import describe_dataset, grant_datasets, wait_for_dataset
from faults import *

relay, = start_relays(1)
tablet = Node("tablet", peers=[relay])
describe_dataset("north", [relay])
grant_datasets(relay, tablet.name, "--write", "north")
wait_for_dataset([relay, tablet], "north")
tablet.call("PUT", "/v1/datasets/north/kv/orders/1?wait=relay", b"open")
stop_node(tablet)
stop_node(relay)
if os.environ.get("TEST_CONTROL") != "1":
    for path in glob.glob(f"{tablet.data_directory}/control/statements*"):
        os.remove(path)
tablet.start()
wait_until(lambda: tablet.send("GET", "/v1/datasets/north/status")[0] == 200, 30, "set-up: the tablet opens north")
relay.start()
wait_until(lambda: tablet.send("PUT", "/v1/datasets/north/kv/orders/2?wait=relay", b"open")[0] == 200, 60, "set-up: the tablet has its grant again")
status, content, _ = relay.send("POST", "/v1/datasets/south")
finish_check([] if status == 200 else [f"the new dataset is refused with {status}: {content.decode().strip()}"])
