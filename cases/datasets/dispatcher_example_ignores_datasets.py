#!/usr/bin/env python3
"""The SQLite mirror of docs/changes.md runs against a relay whose orders are in the dataset north, with DAGKV_DATASET set as for the CLI.
It must list the open order, or fail.

TEST_CONTROL=1 puts the order in the default dataset. Run it from the project's root, after the example's "npm install && npm run generate && npm run build".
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


require(os.path.exists("examples/dispatcher/dispatcher.js"), "set-up: examples/dispatcher is not built")
set_up()
relay = Node("relay", "relay", initialize=True)
describe_dataset("north", relay)
dataset = "default" if IS_CONTROL else "north"
require_cli(relay, "put", "--dataset", dataset, "orders/17", '{"assignment": {"technician": "ana"}, "status": "assigned"}')
environment = {**ENVIRONMENT, "DAGKV_API": f"127.0.0.1:{relay.api_port}", "DAGKV_DATASET": dataset}
result = subprocess.run(["node", "dispatcher.js", f"{WORK_DIRECTORY}/orders.db"], cwd="examples/dispatcher", env=environment, capture_output=True, text=True, timeout=60)
is_correct = "orders/17" in result.stdout or result.returncode != 0 and not IS_CONTROL
finish_check([] if is_correct else [f"the mirror exits with {result.returncode} and prints {result.stdout!r}, expected orders/17"])
