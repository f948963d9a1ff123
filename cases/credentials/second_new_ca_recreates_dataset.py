#!/usr/bin/env python3
"""The only relay of "north" is stolen, and its tablet is offline. The fleet changes its CA twice before it repeats "fleet dataset" on the surviving relay.

Expected: the dataset keeps its genesis, so that the tablet's data syncs again. TEST_CONTROL=1 changes the CA once."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from depots import describe_dataset, grant_datasets, read_body, wait_for_dataset
from faults import *

office, stolen = start_relays(2)
tablet = Node("tablet", peers=[office, stolen])
describe_dataset("north", [stolen])
describe_dataset("south", [office])
grant_datasets(office, tablet.name, "--write", "north")
wait_for_dataset([stolen, tablet], "north")
tablet.call("PUT", "/v1/datasets/north/kv/orders/1?wait=relay", b"open")
expected_genesis = tablet.call("GET", "/v1/datasets/north/status")["dataset"]
wait_until(lambda: len(read_body(office, "/v1/statements")) == len(read_body(stolen, "/v1/statements")), 30, "set-up: the office has all statements")
stolen.kill()
stop_node(tablet)

for index in range(1 if os.environ.get("TEST_CONTROL") == "1" else 2):
    ca_directory = f"{WORK_DIRECTORY}/ca-{index}"
    stop_node(office)
    run_cli("fleet", "init", ca_directory)
    run_cli("fleet", "enroll", ca_directory, "--name", office.name, "--role", "relay", "--out", office.credentials, "--force")
    office.start()
    wait_until(lambda: office.send("GET", "/readyz")[0] == 200, 30, "set-up: the office is ready")
genesis = office.call("POST", "/v1/datasets/north")["genesis"]
finish_check([] if genesis == expected_genesis else [f"north gets the new genesis {genesis}, expected {expected_genesis}"])
