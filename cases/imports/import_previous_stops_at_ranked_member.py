#!/usr/bin/env python3
"""Three orders are imported. A dispatcher reassigns the second, with the status "assigned" at rank 1, as docs/modelling.md advises.
The next spreadsheet cancels all three, and is imported with --previous. The second must be cancelled or show a conflict, and the third must be cancelled.

TEST_CONTROL=1 gives the dispatcher's patch another status, which becomes a conflict.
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


def get_document(node, key):
    return node.call("GET", f"/v1/documents/{key}?conflicts=true")


set_up()
relay = Node("relay", "relay", initialize=True)
IMPORT = ["import", "--format", "csv", "--key", "orders/{id}"]
first_file = write_file("monday.csv", "id,status\n1,assigned\n2,assigned\n3,assigned\n")
second_file = write_file("tuesday.csv", "id,status\n1,cancelled\n2,cancelled\n3,cancelled\n")
require_cli(relay, *IMPORT, first_file)
require_cli(relay, "patch", "orders/2", json.dumps({"status": "on site" if IS_CONTROL else "assigned", "technician": "ben"}), "--rank", "status=1")
for _ in range(2):
    result = call_cli(relay, *IMPORT, "--previous", first_file, second_file)
statuses = [get_document(relay, f"orders/{number}")["value"]["status"] for number in (1, 2, 3)]
is_correct = statuses[2] == "cancelled" and "cancelled" in json.dumps(get_document(relay, "orders/2"))
finish_check([] if is_correct else [f"the repeated import exits with {result.returncode} and leaves {statuses}, expected order 3 cancelled: {result.stderr.strip()}"])
