#!/usr/bin/env python3
"""A program asks GET /v1/until-current before it wipes a tablet, as docs/concepts.md and docs/api.md describe. The tablet holds "default"
and its depot's dataset, whose relay is down, and has an unsent write there.

Expected: no answer 200 while the device has the only copy of a write. The control keeps the depot's relay up."""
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
office = Node("office", "relay", initialize=True)
depot = Node("depot", "relay", peers=[office])
tablet = Node("tablet", peers=[office, depot])
wait_for_convergence([office, depot, tablet])
create_dataset("north", depot)
run_cli("fleet", "grant", CA_DIRECTORY, "--data", depot.data_directory, "--name", "tablet", "--write", "north")
wait_for_dataset(tablet, "north")
if not IS_CONTROL:
    stop_node(depot)
tablet.call("PUT", "/v1/datasets/north/kv/orders/1" + ("?wait=relay&timeout=30" if IS_CONTROL else ""), b"completed")

status, content, _ = tablet.send("GET", "/v1/until-current?timeout=15s")
log_message(f"/v1/until-current answers {status}:", json.loads(content).get("health"))
if status == 200:
    wipe_node(tablet)
    if not IS_CONTROL:
        depot.start()
    wait_for_dataset(depot, "north")
    read_status = depot.send("GET", "/v1/datasets/north/kv/orders/1")[0]
    require(read_status == 200, f"/v1/until-current approved the wipe, and the relay then answers {read_status} for the tablet's write; expected 200, or no approval")
print("the write is not lost")
