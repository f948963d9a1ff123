#!/usr/bin/env python3
"""A relay subtracts 50 of 100 valves by mistake, and reverts that. A tablet then uses 3, which leaves 97.
The same revert is run again, as the documents advise after an interruption. The count must stay 97.

TEST_CONTROL=1 lets a second tablet make the mistake, so that the revert does not select its own first run.
"""
import datetime, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"


def call_cli(node, *arguments):
    return subprocess.run([BINARY, *arguments, "--data", node.data_directory], env=ENVIRONMENT, capture_output=True, text=True, timeout=90)


def require_cli(node, *arguments):
    result = call_cli(node, *arguments)
    require(result.returncode == 0, f"set-up: dagkv {arguments[0]} failed: {result.stderr.strip()}")
    return result.stdout


def get_start_time():
    """Returns a time that is after all earlier writes and before all later ones."""
    time.sleep(0.6)
    start_time = datetime.datetime.now(datetime.timezone.utc).isoformat()
    time.sleep(0.1)
    return start_time


def get_document(node, key):
    return node.call("GET", f"/v1/documents/{key}?conflicts=true")


set_up()
relay = Node("relay", "relay", initialize=True)
tablet = Node("tablet", peers=[relay])
author = Node("other-tablet", peers=[relay]) if IS_CONTROL else relay
nodes = list({relay, tablet, author})
relay.put("stock/depot", '{"valves": 100}')
wait_for_convergence(nodes)
revert = ["revert", "--author", author.name, "--since", get_start_time()]
require_cli(author, "patch", "stock/depot", "{}", "--add", "/valves:-50")
wait_for_convergence(nodes)
require_cli(relay, *revert)
wait_for_convergence(nodes)
require_cli(tablet, "patch", "stock/depot", "{}", "--add", "/valves:-3", "--wait", "relay")
wait_for_convergence(nodes)
require(get_document(relay, "stock/depot")["value"]["valves"] == 97, "set-up: the count before the second revert is not 97")
outcome = require_cli(relay, *revert).split()[0]
valve_count = get_document(relay, "stock/depot")["value"]["valves"]
finish_check([] if valve_count == 97 else [f"the second revert reports {outcome} and leaves {valve_count} valves, expected 97"])
