#!/usr/bin/env python3
"""A stopped tablet's directory and credentials are copied to a second tablet, as when devices are set up from one image. Both run, and each
acknowledges ten writes. Every acknowledged write must reach the relay, and all three must converge within 60 s, as they do at 47eee03.
A device that refuses its writes passes too. Default settings. TEST_CONTROL=1 enrols the second tablet under its own name."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

relay, = start_relays(1)
original = Node("tablet", peers=[relay])
wait_for_convergence([relay, original])
original.kill()
second = Node("second", peers=[relay], autostart=False)
shutil.copytree(original.data_directory, second.data_directory)
if not os.environ.get("TEST_CONTROL"):
    second.credentials = original.credentials
original.start(), second.start()
acknowledged_keys = []
for index in range(10):
    for node in original, second:
        key = f"{node.name}/{index}"
        if poll_until(lambda: node.send("PUT", f"/v1/kv/{key}", b"1")[0] == 200, 3):
            acknowledged_keys.append(key)
    time.sleep(0.5)
require(acknowledged_keys, "set-up: no write was acknowledged")
writers = [node for node in (original, second) if any(key.startswith(node.name + "/") for key in acknowledged_keys)]


def list_absent_keys():
    return [f"{node.name} lacks {key}" for node in (relay, *writers) for key in acknowledged_keys if node.get(key)[0] != 200]


poll_until(lambda: not list_absent_keys(), 60)
for node in relay, original, second:
    log_message(describe_node(node))
absent_keys = list_absent_keys()
finish_check([f"60 s after {len(acknowledged_keys)} acknowledged writes, {len(absent_keys)} reads fail, expected 0: {absent_keys[0]}"] if absent_keys else [])
