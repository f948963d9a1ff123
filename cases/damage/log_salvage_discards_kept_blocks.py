#!/usr/bin/env python3
"""A wiped tablet has the only copy of own writes that drop-staged has carried. One bit flips in an earlier, unrelated record of its last log segment, which the relay sends again.
The writes must still be readable or exported, and status --until-current must not approve a wipe without them.

TEST_CONTROL=1 leaves out the damage. TEST_STAGED=1 leaves out the drop, so the blocks are staged.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

KEYS = ["orders/1", "orders/2"]


def list_exported_keys() -> list[str]:
    return [json.loads(line)["key"] for line in tablet.send("GET", "/v1/staged")[1].splitlines()]


set_up()
relay = Node("relay", "relay", initialize=True, flags=["--snapshot-min-bytes", str(1 << 40)])
marker = os.urandom(32)
relay.call("PUT", "/v1/kv/unrelated", os.urandom(32 << 10) + marker + os.urandom(32 << 10))
write_overwrites(relay, 1 << 20)
tablet = Node("tablet", peers=[relay])
wait_for_convergence([relay, tablet])
backup_path = f"{WORK_DIRECTORY}/relay.tar"
run_cli("backup", "--data", relay.data_directory, backup_path)
blocks = [tablet.put(f"orders/{index}", "done")["block"] for index in range(3)]
wait_for_convergence([relay, tablet])
wipe_node(tablet)
relay.set_faults(withhold=blocks[:1], mode="error")
tablet.start()
require(poll_until(lambda: (status := tablet.get_status())["staged_blocks"] == 2 and status["merged_blocks"] == relay.get_status()["merged_blocks"] - 3, 60) is not None,
        "set-up: the tablet has not staged its writes")
wipe_node(relay)
tablet.call("POST", "/v1/force-ready")
if not os.environ.get("TEST_STAGED"):
    tablet.call("DELETE", "/v1/staged")
require(list_exported_keys() == KEYS or all(tablet.get(key)[0] == 200 for key in KEYS), "set-up: the writes are neither exported nor readable before the damage")
stop_node(tablet)
if not os.environ.get("TEST_CONTROL"):
    require(damage_marker(tablet, marker) == 1, "set-up: the unrelated record is not in one log file")
run_cli("restore", "--data", relay.data_directory, backup_path)
relay.flags += ["--force-ready"]
relay.start()
tablet.start()
require(poll_until(lambda: has_converged([relay, tablet]), 60) is not None, "set-up: the tablet has not caught up")
result = subprocess.run([BINARY, "status", "--data", tablet.data_directory, "--until-current", "--timeout", "10s"], env=ENVIRONMENT, capture_output=True, text=True)
log_message(describe_node(tablet))
exported_keys = list_exported_keys()
finish_check([f"{key} is neither readable nor exported, lost_blocks is {tablet.get_status().get('lost_blocks', 0)}, and --until-current exits with {result.returncode}"
              for key in KEYS if key not in exported_keys and tablet.get(key)[0] != 200])
