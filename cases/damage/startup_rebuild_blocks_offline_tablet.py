#!/usr/bin/env python3
"""An offline tablet with a whole log must serve again after it has rebuilt an index that its start has found damaged.

One bit flips in each copy of index/CATALOG while the tablet is stopped. TEST_CONTROL=1 flips no bit.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

relay = start_relays(1)[0]
tablet = Node("tablet", peers=[relay])
relay.import_chain(generate_orders(1000, 1))
wait_for_convergence([relay, tablet])
relay.kill()
tablet.put("order", "completed")
merged_count = tablet.get_status()["merged_blocks"]
stop_node(tablet)
if not os.environ.get("TEST_CONTROL"):
    for name in ("index/CATALOG", "index/CATALOG.copy"):
        catalog_path = f"{tablet.data_directory}/{name}"
        require(os.path.exists(catalog_path), f"set-up: {name} does not exist")
        with open(catalog_path, "r+b") as file:
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, 20)[0] ^ 1]), 20)
tablet.start()
is_serving = poll_until(lambda: tablet.get("order") == (200, "completed"), 45) is not None
log_message(describe_node(tablet))
status = tablet.get_status()
finish_check([] if is_serving else [f"the tablet has {status['merged_blocks']} of its {merged_count} blocks, and is {status['state']} 45 s after its start: "
                                    f"GET returns {tablet.get('order')[0]}, and PUT {tablet.send('PUT', '/v1/kv/next', b'x')[0]}"])
