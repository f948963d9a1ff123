#!/usr/bin/env python3
"""One block of a tablet never reaches the relay, and a later one fails at first and then arrives. The tablet is lost, and the operator
rescues its writes as the runbook says: `dagkv export --staged` and `dagkv drop-staged`, and then imports the file.
Each key must end with the tablet's last value.

TEST_CONTROL=1 lets the later block arrive at the first attempt."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"

relay, = start_relays(1)
link = Link(relay)
tablet = Node("tablet", peers=[link])
wait_for_convergence([relay, tablet])
link.set_enabled(False)
lost_block = tablet.put("lost", "x")["block"]
tablet.put("order", "open")
delayed_block = tablet.call("POST", "/v1/batch", b'{"operations": [{"key": "order", "value": "assigned"}, {"key": "draft", "value": "x"}]}')["block"]
tablet.put("order", "done")
tablet.delete("draft")
tablet.set_faults(withhold=[lost_block] if IS_CONTROL else [lost_block, delayed_block])
link.set_enabled(True)
wait_until(lambda: relay.get_status()["staged_blocks"] >= 3, 60, "set-up: the relay stages the later blocks")
tablet.set_faults(withhold=[lost_block])
wait_until(lambda: relay.get_status()["staged_blocks"] == 4, 60, "set-up: the relay stages the delayed block")
tablet.kill()

staged_file = f"{WORK_DIRECTORY}/staged.jsonl"
run_cli("export", "--staged", "--data", relay.data_directory, staged_file)
run_cli("drop-staged", "--data", relay.data_directory)
run_cli("import", "--data", relay.data_directory, staged_file)
finish_check([f"the key {key!r} has the value {relay.get(key)[1]!r}, expected {expected!r}"
              for key, expected in (("order", "done"), ("draft", None)) if relay.get(key)[1] != expected])
