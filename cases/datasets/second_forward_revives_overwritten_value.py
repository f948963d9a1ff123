#!/usr/bin/env python3
"""relay-1 forwards two keys into a dataset while it is cut off. On relay-0, one key is overwritten once and the other deleted,
and the operator repeats the command there. The relays then reconnect. Both keep all history, and no forwarder is running any more.

Expected: in the new dataset each key has the one live version that it has in default. TEST_CONTROL=1 reconnects before the second command."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from documents import set_sync_mode

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))
KEYS, DATASET_PATH = ["orders/1", "orders/2"], "/v1/datasets/north"


def wait_for_dataset(nodes):
    def has_dataset_converged():
        statuses = [json.loads(node.send("GET", f"{DATASET_PATH}/status")[1]) for node in nodes]
        return all(status.get("state") == "ready" for status in statuses) and len({status["heads_digest"] for status in statuses}) == 1
    wait_until(has_dataset_converged, 60, "set-up: the convergence of the dataset")


def forward_orders(relay):
    run_cli("forward", "--data", relay.data_directory, "--prefix", "orders/", "--to", "north", "--follow=false")


def list_values(node, path):
    return [[version.get("value", "deleted") for version in node.call("GET", f"{path}/versions/{key}")["versions"]] for key in KEYS]


relays = start_relays(2)
for key in KEYS:
    relays[0].put(key, "open")
run_cli("fleet", "dataset", CA_DIRECTORY, "--data", relays[0].data_directory, "--name", "north", *(f"--relay={relay.name}=127.0.0.1:{relay.port}" for relay in relays))
wait_for_convergence(relays)
wait_for_dataset(relays)
set_sync_mode([relays[1]], "off")
forward_orders(relays[1])
relays[0].put(KEYS[0], "completed")
relays[0].delete(KEYS[1])
if IS_CONTROL:
    set_sync_mode([relays[1]], "full")
    wait_for_dataset(relays)
forward_orders(relays[0])
set_sync_mode([relays[1]], "full")
wait_for_dataset(relays)
expected = list_values(relays[0], "/v1")
if poll_until(lambda: all(list_values(relay, DATASET_PATH) == expected for relay in relays), 60) is None:
    sys.exit(f"observed the live versions {list_values(relays[0], DATASET_PATH)} in the new dataset after 60 s, expected {expected}")
