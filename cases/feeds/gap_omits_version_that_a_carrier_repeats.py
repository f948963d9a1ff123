#!/usr/bin/env python3
"""relay-0 forwards 20 orders into a dataset while it is cut off from relay-1, and the operator repeats the command on relay-1.
A tablet joins that dataset with a snapshot from relay-0. The relays reconnect, and all nodes converge. A new mirror then reads the tablet's feed with gaps=true.

Expected: the mirror has every order that a scan of the tablet has. TEST_CONTROL=1 forwards only once."""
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


def read_lines(node, path):
    status, content, _ = node.send("GET", DATASET_PATH + path)
    require(status == 200, f"set-up: {path} returned {status}")
    return [json.loads(line) for line in content.splitlines()]


relays = start_relays(2)
for number in range(ORDER_COUNT):
    relays[0].put(f"orders/{number}", "open")
run_cli("fleet", "dataset", CA_DIRECTORY, "--data", relays[0].data_directory, "--name", "north", *(f"--relay={relay.name}=127.0.0.1:{relay.port}" for relay in relays))
wait_for_convergence(relays)
wait_for_dataset(relays)
set_sync_mode([relays[1]], "off")
for relay in relays[:1 if IS_CONTROL else 2]:
    run_cli("forward", "--data", relay.data_directory, "--prefix", "orders/", "--to", "north", "--follow=false")
for index in range(320):  # Overwrites of 20 MiB make a snapshot cheaper than the blocks.
    relays[0].call("PUT", f"{DATASET_PATH}/kv/churn/{index % 2}", os.urandom(64 << 10))
tablet = Node("tablet", peers=relays[:1])
run_cli("fleet", "grant", CA_DIRECTORY, "--data", relays[0].data_directory, "--name", "tablet", "--write", "north")
wait_for_dataset([relays[0], tablet])
require(tablet.call("GET", f"{DATASET_PATH}/status")["pruned_blocks"] > 0, "set-up: the tablet has taken no snapshot")
set_sync_mode([relays[1]], "full")
wait_for_dataset([*relays, tablet])
expected = {line["key"] for line in read_lines(tablet, "/kv?prefix=orders/")}
require(len(expected) == ORDER_COUNT, f"set-up: the tablet has {len(expected)} orders")
observed = {operation["key"] for line in read_lines(tablet, "/changes?gaps=true&prefix=orders/") for operation in line.get("operations", [])}
require(observed == expected, f"observed {len(observed)} orders in the feed with gaps=true, expected the {len(expected)} of the scan")
