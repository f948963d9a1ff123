#!/usr/bin/env python3
"""A tablet uploads its reports to its depot's relay, passes `dagkv status --until-current`, and is wiped. The relay is still sending
them to the other relay, at 1 Mbit/s. The operator starts the relay again on an empty directory, as the runbook says: "once its peers
have its writes (`dagkv status --until-current`)". The other relay must end with every report. Default settings, and no fault.

TEST_CONTROL=1 writes the reports on the relay itself, after the tablet's wipe."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
WRITE_COUNT, VALUE_BYTES = 150, 20_000

set_up()
depot = Node("depot", "relay", initialize=True)
uplink = Link(depot, rate_bytes_per_s=125_000)
office = Node("office", "relay", peers=[uplink])
tablet = Node("tablet", peers=[depot])
wait_for_convergence([depot, office, tablet])
for node in (tablet, depot):
    if node is (depot if IS_CONTROL else tablet):
        node.import_chain({"key": f"report/{index}", "value": make_random_text(VALUE_BYTES)} for index in range(WRITE_COUNT))
    log_message(run_cli("status", "--until-current", "--data", node.data_directory).splitlines()[0])
    stop_node(node)
    shutil.rmtree(node.data_directory)
for node in (depot, tablet):
    node.start()
poll_until(lambda: has_converged([depot, office, tablet]), 60)
log_message(describe_node(office))
report_count = len(office.send("GET", "/v1/kv?prefix=report/")[1].splitlines())
finish_check([f"`status --until-current` succeeded before each wipe, and the fleet has {report_count} reports, expected {WRITE_COUNT}"]
             if report_count != WRITE_COUNT else [])
