#!/usr/bin/env python3
"""A bad spreadsheet adds order 2, a technician completes it, and the import is reverted, which skips that order as edited.
The corrected file is imported with the last good one as --previous. It must save order 3, and keep the completion of order 2.

TEST_CONTROL=1 omits the technician's patch.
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
first_file = write_file("monday.csv", "id,priority\n1,normal\n")
require_cli(relay, *IMPORT, first_file)
start_time = get_start_time()
require_cli(relay, *IMPORT, "--previous", first_file, write_file("bad.csv", "id,priority\n1,wrong\n2,wrong\n3,wrong\n"))
wait_for_convergence([relay, tablet])
if not IS_CONTROL:
    require_cli(tablet, "patch", "orders/2", '{"status": "completed"}', "--wait", "relay")
require_cli(relay, "revert", "--author", "relay", "--since", start_time)
result = call_cli(relay, *IMPORT, "--previous", first_file, write_file("corrected.csv", "id,priority\n1,high\n2,high\n3,high\n"))
http_status, _ = relay.get("orders/3")
is_correct = http_status == 200 and (IS_CONTROL or "completed" in json.dumps(get_document(relay, "orders/2")))
finish_check([] if is_correct else [f"the import exits with {result.returncode} and order 3 gets {http_status}, expected 0 and 200: {result.stderr.strip()}"])
