#!/usr/bin/env python3
"""A fleet has ended "default", so only its relay holds that. It changes its CA, and a backup is taken before "fleet dataset --name default" is repeated.
The relay is restored from that backup, and a tablet without any grant connects.

Expected: the tablet gets nothing of "default", as before the restore. The control restarts the relay with its directory."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"


def run_command(*arguments: str) -> subprocess.CompletedProcess:
    """Runs the CLI, and returns its result for any exit code."""
    return subprocess.run([BINARY, *arguments], env=ENVIRONMENT, capture_output=True, text=True, timeout=120)


def create_dataset(name: str, *relays: Node) -> None:
    flags = [flag for relay in relays for flag in ("--relay", f"{relay.name}=127.0.0.1:{relay.port}")]
    run_cli("fleet", "dataset", CA_DIRECTORY, "--data", relays[0].data_directory, "--name", name, *flags)


def list_datasets(node: Node) -> dict[str, dict]:
    return {dataset["name"]: dataset["status"] for dataset in node.call("GET", "/v1/datasets")["datasets"] or []}


def wait_for_dataset(node: Node, name: str) -> None:
    wait_until(lambda: list_datasets(node).get(name, {}).get("state") == "ready", 60, f"set-up: {name} is ready on {node.name}")


set_up()
relay = Node("relay", "relay", initialize=True, flags=["--force-ready"])
data, archive, new_ca_directory = ["--data", relay.data_directory], f"{WORK_DIRECTORY}/relay.tar", f"{WORK_DIRECTORY}/new-ca"
relay.put("south/orders/1", "only for south")
create_dataset("default", relay)
run_cli("fleet", "init", new_ca_directory)
run_cli("fleet", "enroll", new_ca_directory, "--name", "relay", "--role", "relay", "--out", relay.credentials, "--force")
stop_node(relay)
relay.start()
run_cli("backup", *data, archive)
stop_node(relay)
if not IS_CONTROL:
    shutil.rmtree(relay.data_directory)
    run_cli("restore", *data, archive)
relay.start()

tablet = Node("tablet", peers=[relay], ca_directory=new_ca_directory)
poll_until(lambda: tablet.get("south/orders/1")[0] == 200, 10)
status, value = tablet.get("south/orders/1")
require(status != 200, f"a tablet without a grant reads {value!r}; expected no access")
print("the tablet has no access")
