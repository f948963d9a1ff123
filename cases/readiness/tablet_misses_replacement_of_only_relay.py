#!/usr/bin/env python3
"""A tablet holds one dataset, whose only relay fails for good. A relay with a new name and address takes it over from a backup, and another relay
of the fleet is up throughout. The tablet must learn the new descriptor, and upload its completed order within 60 s.

TEST_CONTROL=1 also grants the tablet a dataset of the other relay.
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
south = Node("depot-south", "relay", initialize=True, discovery=True)
north = Node("depot-north", "relay", peers=[south], discovery=True)
wait_for_convergence([south, north])
describe_dataset("north", north)
describe_dataset("south", south)
describe_dataset("default", south, north)
require_cli(north, "put", "--dataset", "north", "orders/17", "open")
tablet = Node("tablet", peers=[north], discovery=True, autostart=False)
require_cli(north, "fleet", "grant", CA_DIRECTORY, "--name", tablet.name, "--write", "north", *(["--read", "south"] if IS_CONTROL else []))
tablet.start()
wait_until(lambda: tablet.send("GET", "/v1/datasets/north/kv/orders/17")[0] == 200, 30, "the tablet has the order")
require_cli(tablet, "status", "--until-current", "--timeout", "30s")
require_cli(north, "backup", f"{WORK_DIRECTORY}/north.tar")
north.kill()
require_cli(tablet, "put", "--dataset", "north", "orders/17", "completed")
require_cli(south, "fleet", "revoke", CA_DIRECTORY, "--name", north.name)
replacement = Node("depot-north-2", "relay", peers=[south], discovery=True, autostart=False)
require_cli(replacement, "restore", f"{WORK_DIRECTORY}/north.tar")
replacement.start()
describe_dataset("north", replacement)
describe_dataset("default", south, replacement)
has_arrived = poll_until(lambda: replacement.send("GET", "/v1/datasets/north/kv/orders/17")[1] == b"completed", 75) is not None
finish_check([] if has_arrived else [f"the write has not arrived after 75 s, expected 60 s at most: {require_cli(tablet, 'status').splitlines()[0]}"])
