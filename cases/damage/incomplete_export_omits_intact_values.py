#!/usr/bin/env python3
"""A tablet without a peer has two damaged values among 300 small work orders.

Expected: "dagkv export FILE" saves every work order in FILE.incomplete, in either direction. TEST_CONTROL=1 damages nothing."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"

relay, = start_relays(1)
tablet = Node("tablet", peers=[relay])
order_keys = {f"orders/{index:03}" for index in range(300)}
relay.import_chain({"key": key, "value": make_random_text(300)} for key in order_keys)
wait_for_convergence([relay, tablet])
photos = {key: os.urandom(100_000) for key in ("orders/010/photo", "orders/250/photo")}
for key, value in photos.items():
    relay.call("PUT", f"/v1/kv/{key}", value)
    wait_for_convergence([relay, tablet])
stop_node(relay)
for key, value in photos.items():
    require(IS_CONTROL or damage_marker(tablet, value[50_000:50_032]) >= 1, f"set-up: {key} is in no log file")

failures = []
for direction in ("--reverse=false", "--reverse=true"):
    export_file = f"{WORK_DIRECTORY}/export{direction}.jsonl"
    result = subprocess.run([BINARY, "export", export_file, direction, "--data", tablet.data_directory], env=ENVIRONMENT, capture_output=True, text=True, timeout=60)
    require((result.returncode == 0) == IS_CONTROL, f"the export exits with {result.returncode}: {result.stderr}")
    with open(export_file if IS_CONTROL else f"{export_file}.incomplete") as file:
        exported_keys = sorted(key for line in file if (key := json.loads(line)["key"]) not in photos)
    if exported_keys != sorted(order_keys):
        failures.append(f"with {direction} the export has {len(exported_keys)} intact work orders, expected {len(order_keys)}")
finish_check(failures)
