#!/usr/bin/env python3
"""A wiped tablet has staged its own writes without their ancestor, drop-staged keeps them, and the relay is restored from an older backup.
The tablet has the only copy, so status --until-current must not declare it safe to wipe.

TEST_CONTROL=1 leaves out the drop.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

set_up()
relay = Node("relay", "relay", initialize=True)
tablet = Node("tablet", peers=[relay])
wait_for_convergence([relay, tablet])
backup_path = f"{WORK_DIRECTORY}/relay.tar"
run_cli("backup", "--data", relay.data_directory, backup_path)
blocks = [tablet.put(f"orders/{index}", "done")["block"] for index in range(3)]
wait_for_convergence([relay, tablet])
wipe_node(tablet)
relay.set_faults(withhold=blocks[:1], mode="error")
tablet.start()
require(poll_until(lambda: tablet.get_status()["staged_blocks"] == 2, 60) is not None, "set-up: the tablet has not staged its writes")
wipe_node(relay)
tablet.call("POST", "/v1/force-ready")
if not os.environ.get("TEST_CONTROL"):
    tablet.call("DELETE", "/v1/staged")
run_cli("restore", "--data", relay.data_directory, backup_path)
relay.flags = ["--force-ready"]
relay.start()
tablet.call("POST", "/v1/network-changed")
require(poll_until(lambda: has_converged([relay, tablet]) and any(peer["connected"] for peer in tablet.get_status()["peers"]), 60) is not None,
        "set-up: the tablet has not reached the restored relay")

result = subprocess.run([BINARY, "status", "--data", tablet.data_directory, "--until-current", "--timeout", "15s"], env=ENVIRONMENT, capture_output=True, text=True)
log_message(describe_node(tablet))
tablet_keys, relay_keys = ([json.loads(line)["key"] for line in node.send("GET", "/v1/staged")[1].splitlines()] for node in (tablet, relay))
unreplicated_keys = [key for key in tablet_keys if key not in relay_keys and relay.get(key)[0] != 200]
is_unsafe = result.returncode == 0 and unreplicated_keys
finish_check([f"--until-current printed {result.stdout.splitlines()[0]!r}, and only the tablet has {unreplicated_keys}"] if is_unsafe else [])
