#!/usr/bin/env python3
"""A tablet is lost after it has uploaded two writes without their ancestor: a put of orders/1, and a delete of orders/2.
The dispatcher then writes both orders on the relay. The operator follows "A block that is lost for good": export --staged, and import.

Expected: each of the dispatcher's later writes stays the value, or at least a conflict, as after a merge. A refused import also passes.
TEST_CONTROL=1 lets the tablet deliver the ancestor before the export.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from documents import *
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
KEYS, EXPORT_PATH = ["orders/1", "orders/2"], f"{WORK_DIRECTORY}/staged.jsonl"

relay, = start_relays(1)
tablet = Node("tablet", peers=[relay])
for key in KEYS:
    relay.put(key, "open")
wait_for_convergence([relay, tablet])
set_sync_mode([tablet], "off")
tablet.set_faults(withhold=[tablet.put("notes/1", "ancestor")["block"]], mode="error")
tablet.put("orders/1", "on site")
tablet.delete("orders/2")
set_sync_mode([tablet], "full")
require(poll_until(lambda: relay.get_status()["staged_blocks"] == 2, 10) is not None, "set-up: the relay has not staged both writes")
set_sync_mode([tablet], "off")
for key in KEYS:
    relay.put(key, "completed")
if IS_CONTROL:
    tablet.set_faults()
    set_sync_mode([tablet], "full")
    wait_for_convergence([relay, tablet])
tablet.kill()

for arguments in (["export", "--staged", EXPORT_PATH], ["import", EXPORT_PATH]):
    result = subprocess.run([BINARY, *arguments, "--data", relay.data_directory], env=ENVIRONMENT, capture_output=True, text=True)
    print(f"{arguments[0]}: exit code {result.returncode}, output {result.stdout + result.stderr!r}")
live = {key: [version.get("value") for version in relay.call("GET", f"/v1/versions/{key}")["versions"]] for key in KEYS}
finish_check([f"the live values of {key} are {values}, expected 'completed' among them" for key, values in live.items() if "completed" not in values])
