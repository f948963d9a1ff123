#!/usr/bin/env python3
"""A fleet with one relay is split as in docs/datasets.md: the tablet moves to "north", and "default" ends. The relay stays connected to its tablet.

Expected: the fleet view does not list that relay as relay_offline, which makes the verdict red and fires a critical alert. The control leaves "default" open."""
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
tablet = Node("tablet", peers=[relay])
wait_for_convergence([relay, tablet])
create_dataset("north", relay)
run_cli("fleet", "grant", CA_DIRECTORY, "--data", relay.data_directory, "--name", "tablet", "--write", "north")
wait_for_dataset(tablet, "north")
if not IS_CONTROL:
    create_dataset("default", relay)
    wait_until(lambda: "default" not in list_datasets(tablet), 30, "set-up: the tablet leaves default")


def list_offline_rows() -> list[tuple[str, str]]:
    rows = map(json.loads, run_cli("fleet", "status", "--data", relay.data_directory, "--json").splitlines())
    return [(row["dataset"], row["name"]) for row in rows if row["condition"] == "relay_offline"]


poll_until(list_offline_rows, 45, 1)
require(any(peer["connected"] for peer in list_datasets(relay)["north"]["peers"]), "set-up: the tablet is not connected")
require(not list_offline_rows(), f"relay_offline is listed for {list_offline_rows()}, although the relay answers and has a connection; expected no such row")
print("the relay is not listed as offline")
