#!/usr/bin/env python3
"""The office creates 20 orders in "default". A tablet then overwrites 10 of them and patches the other 10. The fleet is split as
docs/datasets.md says, and the operator reverts the tablet's writes in "north".

Expected: each order has its value from before the tablet's write, or the revert skips it. No order is deleted, since each had a value before.
TEST_CONTROL=1 lets the tablet write after the split.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"


@contextlib.contextmanager
def set_up_phase():
    """Prefixes the message of any failure within the block with "set-up:"."""
    try:
        yield
    except SystemExit as error:
        sys.exit(f"set-up: {error}")


def try_cli(*arguments):
    """Returns (exit code, stdout and stderr)."""
    result = subprocess.run([BINARY, *arguments], env=ENVIRONMENT, capture_output=True, text=True, timeout=120)
    return result.returncode, (result.stdout + result.stderr).strip()


def describe_dataset(name, relays, ports={}):
    """Runs "fleet dataset" against relays[0]. ports overrides the peer port of a relay, by name."""
    flags = [text for relay in relays for text in ("--relay", f"{relay.name}=127.0.0.1:{ports.get(relay.name, relay.port)}")]
    run_cli("fleet", "dataset", CA_DIRECTORY, "--data", relays[0].data_directory, "--name", name, *flags)


def grant_datasets(relay, device_name, *flags):
    run_cli("fleet", "grant", CA_DIRECTORY, "--data", relay.data_directory, "--name", device_name, *flags)


def list_datasets(node):
    return {held["name"]: held for held in node.call("GET", "/v1/datasets")["datasets"] or []}


def wait_for_dataset(nodes, name):
    """Waits until all nodes are ready in the dataset, with equal heads."""
    def has_dataset_converged():
        statuses = [list_datasets(node).get(name, {}).get("status", {}) for node in nodes]
        return all(status.get("state") == "ready" for status in statuses) and len({status["heads_digest"] for status in statuses}) == 1
    wait_until(has_dataset_converged, 60, f"convergence of the dataset {name}")


ORIGINAL = {"customer": "ACME", "status": "open"}
KEYS = [f"north/orders/{number:02d}" for number in range(20)]


def write_bad_edits(root):
    for key in KEYS[:10]:
        tablet.call("PUT", f"{root}/kv/{key}", b'{"status":"bad"}')
    for key in KEYS[10:]:
        tablet.call("PATCH", f"{root}/documents/{key}", b'{"status":"bad"}')


with set_up_phase():
    relays = start_relays(2)
    tablet, data = Node("van-1", peers=relays), ["--data", relays[0].data_directory]
    for key in KEYS:
        relays[0].put(key, json.dumps(ORIGINAL))
    wait_for_convergence([*relays, tablet])
    if not IS_CONTROL:
        write_bad_edits("/v1")
        wait_for_convergence([*relays, tablet])
    describe_dataset("north", relays)
    run_cli("forward", *data, "--prefix", "north/", "--to", "north", "--follow=false")
    grant_datasets(relays[0], tablet.name, "--write", "north")
    wait_for_dataset([*relays, tablet], "north")
    if IS_CONTROL:
        write_bad_edits("/v1/datasets/north")
        wait_for_dataset([*relays, tablet], "north")

exit_code, output = try_cli("revert", *data, "--dataset", "north", "--author", tablet.name, "--since", "1h")
wait_for_dataset([*relays, tablet], "north")
absent_keys = [key for key in KEYS if tablet.send("GET", f"/v1/datasets/north/kv/{key}")[0] == 404]
print(f"revert exited with {exit_code} and printed {output.splitlines()[-1]!r}; observed {len(absent_keys)} of {len(KEYS)} orders deleted, expected 0")
sys.exit(1 if absent_keys else 0)
