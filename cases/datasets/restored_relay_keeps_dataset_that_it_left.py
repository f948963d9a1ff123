#!/usr/bin/env python3
"""A relay is backed up. The fleet then ends "default" as in step 4 of docs/datasets.md, which that relay hands over and erases.
It loses its disk, and is restored from the backup.

Expected: it catches up, so /readyz answers 200 and it can be backed up again. The control restores a backup from after the departure."""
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
wait_for_convergence([office, depot])
data, archive = ["--data", depot.data_directory], f"{WORK_DIRECTORY}/depot.tar"
create_dataset("north", depot, office)
wait_for_dataset(office, "north")
office.put("orders/1", "open")
run_cli("status", *data, "--until-current", "--timeout", "60s")
run_cli("backup", *data, archive)
create_dataset("default", office)
wait_until(lambda: "default" not in list_datasets(depot), 60, "set-up: the relay leaves default")
if IS_CONTROL:
    run_cli("backup", *data, archive)
wipe_node(depot)
run_cli("restore", *data, archive)
depot.start()
wait_for_dataset(depot, "north")

poll_until(lambda: depot.send("GET", "/readyz")[0] == 200, 65)
log_message({name: status["health"] for name, status in list_datasets(depot).items()})
observed = {"readyz": depot.send("GET", "/readyz")[0], "backup": run_command("backup", *data, f"{WORK_DIRECTORY}/later.tar").returncode}
require(observed == {"readyz": 200, "backup": 0}, f"65 s after the restore: {observed}; expected 200 and the exit code 0")
print("the restored relay is ready")
