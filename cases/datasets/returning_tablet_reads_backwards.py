#!/usr/bin/env python3
"""While relay-1 is down, a tablet completes an order in "north" through relay-0, and is moved to "south". relay-0 and relay-2 then go down and
relay-1 returns, and the tablet is moved back to "north". The tablet is never wiped, restored or restarted, and no disk is lost.

Expected: the tablet reads its own write, or refuses the read until relay-0 is back.
TEST_CONTROL=1 keeps "north" in the tablet's grant meanwhile.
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


PATH = "/v1/datasets/north/kv/orders/1"

with set_up_phase():
    first, second, third = relays = start_relays(3)
    for name in ("north", "south"):
        describe_dataset(name, relays)
    first.call("PUT", PATH, b"open")
    wait_for_dataset(relays, "north")
    second.kill()
    tablet = Node("van-1", peers=relays)
    grant_datasets(first, tablet.name, "--write", "north")
    wait_for_dataset([first, tablet], "north")
    tablet.call("PUT", PATH + "?wait=relay", b"completed")
    require(tablet.send("GET", PATH)[1] == b"completed", "the tablet does not read its write")
    grant_datasets(first, tablet.name, "--write", "south", *(["--write", "north"] if IS_CONTROL else []))
    wait_until(lambda: "south" in list_datasets(tablet) and ("north" in list_datasets(tablet)) == IS_CONTROL, 30, "the move to south")
    first.kill()
    third.kill()
    second.start()
    grant_datasets(second, tablet.name, "--write", "north")
    wait_until(lambda: "south" not in list_datasets(tablet) or list_datasets(tablet)["south"]["access"] == "leaving", 60, "the arrival of the last grant")

poll_until(lambda: tablet.send("GET", PATH)[0] == 200, 30)
status, value, _ = tablet.send("GET", PATH)
print(f"observed status {status} and {value[:60]!r}, expected b'completed' or a refusal")
sys.exit(1 if status == 200 and value != b"completed" else 0)
