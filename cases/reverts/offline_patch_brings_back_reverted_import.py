#!/usr/bin/env python3
"""A bad spreadsheet gives an order the technician "nobody". A tablet receives that and goes offline. The relay reverts the import.
The tablet then patches only the status, and returns. No offline patch may bring a reverted edit back, so the technician must be "ana".

TEST_CONTROL=1 imports the bad file with --previous.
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
IMPORT = ["import", "--format", "csv", "--key", "orders/{id}"]
first_file = write_file("monday.csv", "id,technician,status\n17,ana,assigned\n")
require_cli(relay, *IMPORT, first_file)
start_time = get_start_time()
require_cli(relay, *IMPORT, *(["--previous", first_file] if IS_CONTROL else []), write_file("bad.csv", "id,technician,status\n17,nobody,assigned\n"))
wait_for_convergence([relay, tablet])
require_cli(tablet, "sync-mode", "off")
require(require_cli(relay, "revert", "--author", "relay", "--since", start_time).startswith("restored"), "set-up: the order is not restored")
require_cli(tablet, "patch", "orders/17", '{"status": "completed"}', "--rank", "status=3")
require_cli(tablet, "sync-mode", "full")
wait_for_convergence([relay, tablet])
value = get_document(relay, "orders/17")["value"]
finish_check([] if value["technician"] == "ana" else [f"the order is {json.dumps(value)}, expected the technician ana"])
