#!/usr/bin/env python3
"""docs/snapshots.md sizes a tablet at twice the state plus the retention. After every key is deleted, 90 s at 250 writes/s must bring it under 100 MiB."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from fleet import *

import base64

ENVIRONMENT["DAGKV_RETENTION_BYTES"] = str(8 << 20)


def measure_disk_mib(node):
    return int(subprocess.run(["du", "-sk", node.data_directory], capture_output=True, text=True).stdout.split()[0]) / 1024


set_up()
relay = Node("relay", "relay", initialize=True)
second_relay = Node("relay-2", "relay", peers=[relay])
tablet = Node("tablet", peers=[relay, second_relay])
nodes = [relay, second_relay, tablet]
for start in range(0, 3000, 100):
    relay.import_chain({"key": f"photo/{i}", "value_base64": base64.b64encode(os.urandom(100_000)).decode()} for i in range(start, start + 100))
    wait_for_convergence(nodes)
time.sleep(10)
before_mib = measure_disk_mib(tablet)
relay.import_chain({"key": f"photo/{i}", "delete": True} for i in range(3000))
for _ in range(90):
    relay.import_chain(generate_orders(250, 1))
    time.sleep(1)
    if (after_mib := measure_disk_mib(tablet)) < 100:
        break
require(after_mib < 100, f"the tablet used {before_mib:.0f} MiB before the deletes and {after_mib:.0f} MiB 90 s after, limit 100 MiB")
print(f"{after_mib:.0f} MiB")
