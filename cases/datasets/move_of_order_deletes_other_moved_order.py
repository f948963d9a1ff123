#!/usr/bin/env python3
"""Order 17 is moved to the south as docs/datasets.md describes, and its original is deleted later. Order 1 is then moved in the same way.
Order 17 must still exist in the south. The script selects the key with --key if the command has that flag.

TEST_CONTROL=1 moves order 2, which is no prefix of 17.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"


def call_cli(node, *arguments):
    return subprocess.run([BINARY, *arguments, "--data", node.data_directory], env=ENVIRONMENT, capture_output=True, text=True, timeout=90)


def require_cli(node, *arguments):
    result = call_cli(node, *arguments)
    require(result.returncode == 0, f"set-up: dagkv {arguments[0]} failed: {result.stderr.strip()}")
    return result.stdout


def describe_dataset(name, *relays):
    require_cli(relays[0], "fleet", "dataset", CA_DIRECTORY, "--name", name, *[f"--relay={relay.name}=127.0.0.1:{relay.port}" for relay in relays])


set_up()
relay = Node("relay", "relay", initialize=True)
for name in ("north", "south"):
    describe_dataset(name, relay)
for number in (1, 2, 17):
    require_cli(relay, "put", "--dataset", "north", f"orders/{number}", '{"status": "assigned"}')
selection_flag = "--key" if "--key " in run_cli("forward", "--help") else "--prefix"


def move_order(key):
    require_cli(relay, "forward", "--dataset", "north", selection_flag, key, "--to", "south", "--follow=false")
    require_cli(relay, "patch", "--dataset", "north", key, '{"moved_to": "south"}')


move_order("orders/17")
require_cli(relay, "delete", "--dataset", "north", "orders/17")
move_order("orders/2" if IS_CONTROL else "orders/1")
http_status = relay.send("GET", "/v1/datasets/south/kv/orders/17")[0]
finish_check([] if http_status == 200 else [f"order 17 in the south gets {http_status} after the move of order 1, expected 200"])
