#!/usr/bin/env python3
"""The dataset "north" has one depot relay, and a head-office relay holds it too. While the head office is down, a write reaches the depot
relay and a tablet. The depot relay is wiped if `until-current` approves that, and the tablet is then lost.

Expected: no tablet counts as the copy while another relay is known, so the head office ends with the write.
TEST_CONTROL=1 keeps the head office up.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from depots import describe_dataset, grant_datasets, wait_for_dataset

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
ROOT = "/v1/datasets/north"

depot, = start_relays(1)
office, tablet = Node("head-office", "relay", peers=[depot]), Node("van-1", peers=[depot])
wait_for_convergence([depot, office, tablet])
describe_dataset("north", [depot])
grant_datasets(depot, office.name, "--write", "*")
grant_datasets(depot, tablet.name, "--write", "north")
wait_for_dataset([depot, office, tablet], "north")
depot.call("GET", f"{ROOT}/until-current?timeout=60s")
if not IS_CONTROL:
    stop_node(office)
    wait_until(lambda: all(peer["name"] != office.name or not peer["connected"] for peer in depot.call("GET", f"{ROOT}/status")["peers"]), 60, "set-up: the head office disconnects")
depot.call("PUT", f"{ROOT}/kv/orders/1", b"completed")
wait_for_dataset([depot, tablet], "north")

if depot.send("GET", f"{ROOT}/until-current?timeout=3s")[0] != 200:
    if not IS_CONTROL:
        office.start()
    depot.call("GET", f"{ROOT}/until-current?timeout=60s")
wipe_node(depot)
wipe_node(tablet)
if office.process.poll() is not None:
    office.start()
has_write = poll_until(lambda: office.send("GET", f"{ROOT}/kv/orders/1")[0] == 200, 10) is not None
finish_check([] if has_write else ["until-current approved the wipe of the depot relay, and the head office lacks the write"])
