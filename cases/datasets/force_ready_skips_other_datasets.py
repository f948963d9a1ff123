#!/usr/bin/env python3
"""A single relay with the datasets "default" and "north" is restored from its backup. The operator runs "dagkv force-ready", as docs/operations.md
and the health of each dataset say.

Expected: once the command reports "the node serves data", each dataset does. The control also passes --dataset north."""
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
relay = Node("relay", "relay", initialize=True)
data, archive = ["--data", relay.data_directory], f"{WORK_DIRECTORY}/relay.tar"
create_dataset("north", relay)
wait_for_dataset(relay, "north")
relay.call("PUT", "/v1/datasets/north/kv/orders/1", b"completed")
run_cli("backup", *data, archive)
wipe_node(relay)
run_cli("restore", *data, archive)
relay.start()

result = run_command("force-ready", *data)
log_message(f"force-ready exits with {result.returncode}:", result.stdout, result.stderr)
if IS_CONTROL:
    run_cli("force-ready", *data, "--dataset", "north")
if result.returncode == 0 and "north" not in result.stdout + result.stderr:
    is_readable = poll_until(lambda: relay.send("GET", "/v1/datasets/north/kv/orders/1")[0] == 200, 10) is not None
    north = list_datasets(relay)["north"]
    require(is_readable, f"force-ready printed {result.stdout.strip()!r}, and north is {north['state']} with the action {north['health'].get('action')!r}; expected ready")
print("all datasets serve data, or the command says that they do not")
