#!/usr/bin/env python3
"""An order is forwarded to "north". The office and then a tablet each patch one member of it in "default", and the forwarder copies the result,
as it does after an interruption, or for edits that arrive together. The operator reverts the tablet's writes in "north".

Expected: the office's edit stays, whether the key is restored or skipped. The control also forwards between the two patches."""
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
data = ["--data", relay.data_directory]
create_dataset("north", relay)


def forward_keys() -> None:
    run_cli("forward", *data, "--prefix", "north/", "--to", "north", "--follow=false")


relay.put("north/1", '{"priority":"low","status":"open"}')
forward_keys()
relay.call("PATCH", "/v1/documents/north/1", b'{"priority":"urgent"}')
wait_for_convergence([relay, tablet])
if IS_CONTROL:
    forward_keys()
tablet.call("PATCH", "/v1/documents/north/1", b'{"status":"incorrect"}')
wait_for_convergence([relay, tablet])
forward_keys()

result = run_command("revert", *data, "--dataset", "north", "--author", "tablet", "--since", "1h")
log_message(f"revert exits with {result.returncode}:", result.stdout, result.stderr)
document = relay.call("GET", "/v1/datasets/north/documents/north/1?conflicts=true")
require(document["value"]["priority"] == "urgent", f"after the revert the order is {document}; expected the office's priority \"urgent\"")
print("the office's edit is kept")
