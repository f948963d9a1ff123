#!/usr/bin/env python3
"""The fleet directory is restored from a copy that precedes the grants. The operator then ends the dataset "default", which is step 4 of the
split in docs/datasets.md.

Expected: the tablet can still write to "north", which that command does not concern. The command may fail, since the relay has newer statements.
TEST_CONTROL=1 keeps the current fleet directory.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"


def describe_dataset(name: str) -> subprocess.CompletedProcess:
    command = [BINARY, "fleet", "dataset", CA_DIRECTORY, "--data", relay.data_directory, "--name", name, "--relay", f"{relay.name}=127.0.0.1:{relay.port}"]
    return subprocess.run(command, env=ENVIRONMENT, capture_output=True, text=True)


def write_order() -> int:
    return tablet.send("PUT", "/v1/datasets/north/kv/order", b"completed")[0]


relay = start_relays(1)[0]
tablet = Node("van-1", peers=[relay])
require(describe_dataset("north").returncode == 0, "set-up: the creation of north has failed")
old_directory = shutil.copytree(CA_DIRECTORY, f"{WORK_DIRECTORY}/old-ca")
run_cli("fleet", "grant", CA_DIRECTORY, "--data", relay.data_directory, "--name", tablet.name, "--write", "north")
wait_until(lambda: write_order() == 200, 30, "set-up: a write to north")
if not IS_CONTROL:
    shutil.copytree(old_directory, CA_DIRECTORY, dirs_exist_ok=True)
result = describe_dataset("default")
if result.returncode == 0:
    wait_until(lambda: tablet.send("PUT", "/v1/kv/probe", b"1")[0] != 200, 30, "set-up: the end of default on the tablet")
is_refused = poll_until(lambda: write_order() != 200, 3) is not None
finish_check([f"the command has printed {(result.stdout + result.stderr).strip()!r}, and a write to north returns {write_order()}, expected 200"] if is_refused else [])
