#!/usr/bin/env python3
"""Two relays start without `dagkv init`, step 4 of the deployment. That never ends by itself, and the severity `info` does.
So each relay must report a severity above `info`, with an action.

TEST_CONTROL=1 runs `dagkv init`."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
TIMEOUT_S = 90


def is_ready_or_warning(node):
    status = node.get_status()
    return status["state"] == "ready" or status["health"]["severity"] != "info" and bool(status["health"].get("action"))


set_up()
first = Node("depot-1", "relay", initialize=IS_CONTROL)
nodes = [first, Node("depot-2", "relay", peers=[first])]
time.sleep(5)
poll_until(lambda: all(map(is_ready_or_warning, nodes)), TIMEOUT_S)
finish_check([f"after {TIMEOUT_S} s {node.name} has the health {node.get_status()['health']}, expected ready, or a warning with an action"
              for node in nodes if not is_ready_or_warning(node)])
