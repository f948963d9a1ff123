#!/usr/bin/env python3
"""A tablet is enrolled, its grant is forgotten, and it connects to the relay of a fleet that has ended the default dataset.
It holds no data, and "dagkv fleet status" must list it, as it does every device that has connected to a relay.

TEST_CONTROL=1 grants it a dataset.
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
relay = Node("relay", "relay", initialize=True, discovery=True)
for name in ("north", "south", "default"):
    describe_dataset(name, relay)
    require_cli(relay, "put", "--dataset", name, "orders/1", "open")
tablet = Node("tablet", peers=[relay], discovery=True, autostart=False)
if IS_CONTROL:
    require_cli(relay, "fleet", "grant", CA_DIRECTORY, "--name", tablet.name, "--write", "north")
tablet.start()
wait_until(lambda: b'"default"' not in tablet.send("GET", "/v1/datasets")[1], 30, "the tablet has the relay's statements")


def list_devices():
    return sorted({json.loads(line)["name"] for line in require_cli(relay, "fleet", "status", "--json").splitlines()})


is_listed = poll_until(lambda: "tablet" in list_devices(), 20) is not None
finish_check([] if is_listed else [f"the fleet view lists {list_devices()} after 20 s, expected the tablet too"])
