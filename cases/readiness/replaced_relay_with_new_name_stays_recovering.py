#!/usr/bin/env python3
"""The runbook's "A replaced relay" in a fleet with datasets: a relay fails, is revoked, and its backup is started with new credentials.
The new relay must become ready, or its status must name the missing step, which is "dagkv fleet dataset".

TEST_CONTROL=1 names it in the descriptors.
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
for name in ("north", "default"):
    describe_dataset(name, south, north)
wait_until(lambda: north.send("PUT", "/v1/datasets/north/kv/orders/1?wait=relay", b"open")[0] == 200, 30, "the first write")
require_cli(north, "backup", f"{WORK_DIRECTORY}/north.tar")
north.kill()
require_cli(south, "fleet", "revoke", CA_DIRECTORY, "--name", north.name)
replacement = Node("depot-north-2", "relay", peers=[south], discovery=True, autostart=False)
require_cli(replacement, "restore", f"{WORK_DIRECTORY}/north.tar")
replacement.start()
for name in ("north", "default") if IS_CONTROL else ():
    describe_dataset(name, south, replacement)
is_ready = poll_until(lambda: replacement.send("GET", "/v1/datasets/north/kv/orders/1")[0] == 200, 45) is not None
status = require_cli(replacement, "status")
finish_check([] if is_ready or "fleet dataset" in status else [f"not ready after 45 s, expected ready or the remedy: {status.splitlines()[0]}"])
