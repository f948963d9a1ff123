#!/usr/bin/env python3
"""A new tablet is granted a dataset, in a fleet that has ended the default dataset. "dagkv status --until-current" starts while the tablet's link is down,
and the link then comes up. The command must wait, and succeed once the tablet has its orders. Three tablets are tried.

TEST_CONTROL=1 first waits until the dataset is listed.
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
errors = []
for number in range(3):
    link = Link(relay)
    link.set_enabled(IS_CONTROL)
    tablet = Node(f"tablet-{number}", peers=[link], discovery=True, autostart=False)
    require_cli(relay, "fleet", "grant", CA_DIRECTORY, "--name", tablet.name, "--write", "north")
    tablet.start()
    if IS_CONTROL:
        wait_until(lambda: b'"north"' in tablet.send("GET", "/v1/datasets")[1], 30, "the dataset is listed")
    threading.Timer(1, link.set_enabled, [True]).start()
    result = call_cli(tablet, "status", "--until-current", "--timeout", "30s")
    if result.returncode != 0 or tablet.send("GET", "/v1/datasets/north/kv/orders/1")[0] != 200:
        errors.append(f"exit code {result.returncode}: {result.stderr.strip()}")
finish_check([f"{len(errors)} of 3 waits ended before the tablet had its orders, expected 0; {errors[0]}"] if errors else [])
