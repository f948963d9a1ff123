#!/usr/bin/env python3
"""A depot's relay is the only one of "north", and has a nightly backup. It loses its disk and starts on an empty one. It gets "default" from another
relay, while "north" is still joining, since its tablet is offline. The next nightly backup then goes to the same file.

Expected: a backup that exits with 0 and prints no warning has all datasets, as "dagkv backup --help" says. So "north" can be restored from the file.
The control leaves out that second backup."""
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
create_dataset("north", depot)
wait_for_dataset(depot, "north")
depot.call("PUT", "/v1/datasets/north/kv/orders/1", b"completed")
run_cli("backup", *data, archive)

wipe_node(depot)
depot.start()
wait_for_dataset(depot, "default")
wait_until(lambda: "north" in list_datasets(depot), 30, "set-up: the relay learns its descriptor")
if not IS_CONTROL:
    backup = run_command("backup", *data, archive)
    log_message(f"the second backup exits with {backup.returncode}:", backup.stdout, backup.stderr)
    if backup.returncode == 0 and "north" in backup.stdout + backup.stderr:
        print("the backup names the dataset that it omits")
        sys.exit(0)

wipe_node(depot)
run_cli("restore", *data, archive)
depot.flags = ["--force-ready"]
depot.start()
is_readable = poll_until(lambda: depot.send("GET", "/v1/datasets/north/kv/orders/1")[0] == 200, 15) is not None
require(is_readable, f"the backup succeeded without a warning, and after its restore north answers {depot.send('GET', '/v1/datasets/north/kv/orders/1')[0]}; expected 200, or a refused backup")
print("north is restored")
