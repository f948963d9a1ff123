#!/usr/bin/env python3
"""A depot's relay is stolen. As docs/security.md says, the operator moves to a new CA, enrols every device again, and repeats "fleet dataset" and
"fleet grant". The depot has a new machine with an empty disk, which is the first relay that the repeated command names.

Expected: "its datasets sync again": the new relay gets the dataset from the second one, and the tablet's write arrives. A refused command is fine too.
In the control, the depot's relay keeps its disk."""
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
second = Node("second", "relay", initialize=True)
depot = Node("depot", "relay", peers=[second])
tablet = Node("tablet", peers=[depot, second])
nodes, new_ca_directory = [second, depot, tablet], f"{WORK_DIRECTORY}/new-ca"
wait_for_convergence(nodes)
create_dataset("north", depot, second)
run_cli("fleet", "grant", CA_DIRECTORY, "--data", depot.data_directory, "--name", "tablet", "--write", "north")
for node in nodes:
    wait_for_dataset(node, "north")
tablet.call("PUT", "/v1/datasets/north/kv/orders/1?wait=relay", b"before")
run_cli("status", "--data", depot.data_directory, "--until-current", "--timeout", "60s")

run_cli("fleet", "init", new_ca_directory)
for node in nodes:
    stop_node(node)
    run_cli("fleet", "enroll", new_ca_directory, "--name", node.name, "--role", "tablet" if node is tablet else "relay", "--out", node.credentials, "--force")
if not IS_CONTROL:
    shutil.rmtree(depot.data_directory)
for node in nodes:
    node.start()
wait_for_dataset(depot, "default")
relay_flags = ["--relay", f"depot=127.0.0.1:{depot.port}", "--relay", f"second=127.0.0.1:{second.port}"]
if run_command("fleet", "dataset", new_ca_directory, "--data", depot.data_directory, "--name", "north", *relay_flags).returncode != 0:
    print("the command is refused")
    sys.exit(0)
run_cli("fleet", "grant", new_ca_directory, "--data", depot.data_directory, "--name", "tablet", "--write", "north")
wait_until(lambda: tablet.send("PUT", "/v1/datasets/north/kv/orders/2", b"after")[0] == 200, 60, "set-up: the tablet may write again")


def read_orders() -> dict[str, list[int]]:
    return {relay.name: [relay.send("GET", f"/v1/datasets/north/kv/orders/{number}")[0] for number in (1, 2)] for relay in (depot, second)}


expected = {"depot": [200, 200], "second": [200, 200]}
poll_until(lambda: read_orders() == expected, 60)
for node in nodes:
    log_message(node.name, list_datasets(node)["north"]["health"])
require(read_orders() == expected, f"after 60 s the reads of the orders from before and after the change give {read_orders()}; expected {expected}")
print("the dataset syncs again")
