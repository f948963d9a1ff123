#!/usr/bin/env python3
"""The dataset "north" has two relays, of which relay-1 is down for a while. A tablet with 20 writes is moved to "south". relay-0 then loses
its disk, relay-1 returns, and relay-0 is started empty.

Expected: the writes survive: "Give each dataset two relays, so that it outlasts the loss of one" and "Leaving loses no write"
(docs/datasets.md). A tablet that waits for the second relay passes. TEST_CONTROL=1 keeps "north" in the tablet's grant.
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


KEYS = [f"orders/{number:02d}" for number in range(20)]
ROOT = "/v1/datasets/north"

with set_up_phase():
    first, second = relays = start_relays(2)
    first.peers = [second.port]
    for name in ("north", "south"):
        describe_dataset(name, relays)
    tablet = Node("van-1", peers=relays)
    grant_datasets(first, tablet.name, "--write", "north")
    wait_for_dataset([*relays, tablet], "north")
    second.kill()
    for key in KEYS:
        tablet.call("PUT", f"{ROOT}/kv/{key}?wait=relay", b"completed")
    grant_datasets(first, tablet.name, "--write", "south", *(["--write", "north"] if IS_CONTROL else []))
    wait_until(lambda: "south" in list_datasets(tablet), 30, "the arrival of the grant")
    poll_until(lambda: "north" not in list_datasets(tablet), 10)
    wipe_node(first)
    second.start()
    first.start()
    wait_for_dataset(relays, "north")


def count_absent():
    return sum(second.send("GET", f"{ROOT}/kv/{key}")[0] != 200 for key in KEYS)


poll_until(lambda: count_absent() == 0, 40)
print(f"the tablet holds {list(list_datasets(tablet))}; observed {count_absent()} of {len(KEYS)} acknowledged writes lost, expected 0")
sys.exit(1 if count_absent() else 0)
