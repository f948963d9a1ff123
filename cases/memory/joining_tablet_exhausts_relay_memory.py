#!/usr/bin/env python3
"""A relay's memory must not grow with the backlog of one tablet: it stays under 512 MiB while a tablet joins at 20 Mbit/s.

The dataset is 2 million orders, imported in batches of 10,000. TEST_CONTROL=1 lets a relay join instead, which gets no edits.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
KEY_COUNT, IMPORT_KEY_COUNT = int(os.environ.get("KEY_COUNT", 2_000_000)), 100_000
MAX_RSS_MIB = 512

relay, = start_relays(1)
values = [json.dumps(json.dumps({**json.loads(order["value"]), "site": f"Depot road {index}, North industrial estate",
                                 "parts": [{"sku": f"P-{index * 7 % 999}", "quantity": index % 5}] * 2}, separators=(",", ":")))
          for index, order in enumerate(generate_orders(IMPORT_KEY_COUNT, 1))]
for part in range(KEY_COUNT // IMPORT_KEY_COUNT):
    relay.call("POST", "/v1/import?batch_size=10000", "".join(f'{{"key":"order/{part:02d}/{index:06d}","value":{value}}}\n' for index, value in enumerate(values)).encode())
stop_node(relay)
relay.start()
initial_rss_mib = relay.get_peak_rss_mib()
new_node = Node("new-node", "relay" if IS_CONTROL else "tablet", peers=[Link(relay, 2_500_000)])
poll_until(lambda: has_converged([relay, new_node]), 45)
require(new_node.get_status()["merged_blocks"] > 10, "set-up: the new node made no progress")
peak_rss_mib = relay.get_peak_rss_mib()
log_message(f"the relay's peak RSS went from {initial_rss_mib:.0f} to {peak_rss_mib:.0f} MiB;", describe_node(new_node))
finish_check([f"one joining node took the relay from {initial_rss_mib:.0f} to {peak_rss_mib:.0f} MiB"] if peak_rss_mib > MAX_RSS_MIB else [])
