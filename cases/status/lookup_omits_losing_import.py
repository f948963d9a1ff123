#!/usr/bin/env python3
"""A technician completes an order with rank 3. An import with --previous then cancels it, which loses and becomes a conflict.
The lookup of the status page must name the author of that conflict, and list the cancellation in the history.

TEST_CONTROL=1 cancels the order with a concurrent patch.
"""
import os, sys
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


set_up()
relay = Node("relay", "relay", initialize=True)
tablet = Node("tablet", peers=[relay])
IMPORT = ["import", "--format", "csv", "--key", "orders/{id}"]
first_file = write_file("monday.csv", "id,status\n17,assigned\n")
require_cli(relay, *IMPORT, first_file)
wait_for_convergence([relay, tablet])
require_cli(tablet, "sync-mode", "off")
require_cli(tablet, "patch", "orders/17", '{"status": "completed"}', "--rank", "status=3")
if IS_CONTROL:
    require_cli(relay, "patch", "orders/17", '{"status": "cancelled"}')
require_cli(tablet, "sync-mode", "full")
wait_for_convergence([relay, tablet])
if not IS_CONTROL:
    require_cli(relay, *IMPORT, "--previous", first_file, write_file("tuesday.csv", "id,status\n17,cancelled\n"))
record = relay.call("GET", "/v1/status/record?key=orders/17")
require(len(record["conflicts"]) == 1, f"set-up: the conflicts are {record['conflicts']}")
author, is_listed = record["conflicts"][0].get("author"), "cancelled" in json.dumps(record["history"])
finish_check([] if author == "relay" and is_listed else [f"the conflict's author is {author} and the history has the cancellation: {is_listed}; expected relay and True"])
