#!/usr/bin/env python3
"""relay-0 forwards 20 orders into a dataset while it is cut off from relay-1, and the operator repeats the command on relay-1.
A consumer reads the dataset's feed on relay-0, and saves its cursor. The relays reconnect, and the consumer continues on relay-1. Both keep all history.

Expected: the consumer gets each write once, or a 410. TEST_CONTROL=1 continues on relay-0."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from documents import set_sync_mode

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))
ORDER_COUNT, DATASET_PATH = 20, "/v1/datasets/north"


def wait_for_dataset(nodes):
    def has_dataset_converged():
        statuses = [json.loads(node.send("GET", f"{DATASET_PATH}/status")[1]) for node in nodes]
        return all(status.get("state") == "ready" for status in statuses) and len({status["heads_digest"] for status in statuses}) == 1
    wait_until(has_dataset_converged, 60, "set-up: the convergence of the dataset")


def read_feed(node, cursor):
    """Returns the key and version of each operation after cursor, and the next cursor."""
    status, content, _ = node.send("GET", f"{DATASET_PATH}/changes?since={cursor}")
    if status == 410 and cursor:
        sys.exit(0)
    require(status == 200, f"set-up: the feed of {node.name} returned {status}")
    lines = [json.loads(line) for line in content.splitlines()]
    return [(operation["key"], operation["version"]) for line in lines for operation in line.get("operations", [])], lines[-1]["cursor"]


relays = start_relays(2)
for number in range(ORDER_COUNT):
    relays[0].put(f"orders/{number}", "open")
run_cli("fleet", "dataset", CA_DIRECTORY, "--data", relays[0].data_directory, "--name", "north", *(f"--relay={relay.name}=127.0.0.1:{relay.port}" for relay in relays))
wait_for_convergence(relays)
wait_for_dataset(relays)
set_sync_mode([relays[1]], "off")
for relay in relays:
    run_cli("forward", "--data", relay.data_directory, "--prefix", "orders/", "--to", "north", "--follow=false")
writes, cursor = read_feed(relays[0], "")
require(len(writes) == ORDER_COUNT, f"set-up: the first response has {len(writes)} writes")
set_sync_mode([relays[1]], "full")
wait_for_dataset(relays)
writes += read_feed(relays[0 if IS_CONTROL else 1], cursor)[0]
require(len(writes) == ORDER_COUNT, f"observed {len(writes)} operations with {len(set(writes))} distinct versions, expected each of the {ORDER_COUNT} writes once")
