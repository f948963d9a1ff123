#!/usr/bin/env python3
"""An offline tablet completes an imported order. Another tablet deletes the order, and the relay reverts that. The first tablet returns,
and the revert is repeated. Without the delete the order would be completed, so it must be completed now.

TEST_CONTROL=1 lets the first tablet return before the first revert.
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


def write_file(name, text):
    with open(f"{WORK_DIRECTORY}/{name}", "w") as file:
        file.write(text)
    return f"{WORK_DIRECTORY}/{name}"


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
stolen = Node("stolen", peers=[relay])
nodes = [relay, tablet, stolen]
require_cli(relay, "import", "--format", "csv", "--key", "orders/{id}", write_file("orders.csv", "id,status\n17,assigned\n"))
wait_for_convergence(nodes)
require_cli(tablet, "sync-mode", "off")
require_cli(tablet, "patch", "orders/17", '{"status": "completed"}', "--rank", "status=3")
revert = ["revert", "--author", "stolen", "--since", get_start_time()]
require_cli(stolen, "delete", "orders/17", "--wait", "relay")
if not IS_CONTROL:
    require_cli(relay, *revert)
require_cli(tablet, "sync-mode", "full")
wait_for_convergence(nodes)
outcome = require_cli(relay, *revert).split()[0]
document = get_document(relay, "orders/17")
status = document["value"]["status"]
finish_check([] if status == "completed" else [f"the status is {status} with {len(document['conflicts'])} conflict, and the last revert reports {outcome}; expected completed"])
