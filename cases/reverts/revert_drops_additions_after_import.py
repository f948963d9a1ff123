#!/usr/bin/env python3
"""A stock of 100 valves is imported. A bad import with --previous sets it to 10, and a tablet then uses 2. The revert of the import
must leave 98, which the member would be without the import, or skip the key as edited.

TEST_CONTROL=1 makes the bad write an addition of -90.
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
IMPORT = ["import", "--format", "json", "--key", "stock/{id}"]
first_file = write_file("first.json", '{"id": "depot", "valves": 100}')
require_cli(relay, *IMPORT, first_file)
start_time = get_start_time()
if IS_CONTROL:
    require_cli(relay, "patch", "stock/depot", "{}", "--add", "/valves:-90")
else:
    require_cli(relay, *IMPORT, "--previous", first_file, write_file("bad.json", '{"id": "depot", "valves": 10}'))
wait_for_convergence([relay, tablet])
require_cli(tablet, "patch", "stock/depot", "{}", "--add", "/valves:-2", "--wait", "relay")
wait_for_convergence([relay, tablet])
outcome = require_cli(relay, "revert", "--author", "relay", "--since", start_time).split()[0]
valve_count = get_document(relay, "stock/depot")["value"]["valves"]
is_correct = valve_count == 98 or outcome == "edited" and valve_count == 8
finish_check([] if is_correct else [f"the revert reports {outcome} and leaves {valve_count} valves, expected 98"])
