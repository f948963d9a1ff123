#!/usr/bin/env python3
"""One of two relays is down. The other is replaced from the first one's backup, and is started with --force-ready.
The fleet still has two relays, so `?wait=relay` on the replaced one must wait for the other relay, and not accept a tablet's copy.

TEST_CONTROL=1 restores the relay's own backup."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"

stopped, replaced = start_relays(2)
tablet = Node("tablet", peers=[stopped, replaced])
wait_for_convergence([stopped, replaced, tablet])
time.sleep(3)
backup_file = f"{WORK_DIRECTORY}/relay.tar"
run_cli("backup", "--data", (replaced if IS_CONTROL else stopped).data_directory, backup_file)
stopped.kill()
wipe_node(replaced)
run_cli("restore", "--data", replaced.data_directory, backup_file)
replaced.flags.append("--force-ready")
replaced.start()
wait_until(lambda: replaced.get_status()["health"]["code"] == "current", 60, "set-up: the tablet reconnects")
time.sleep(10)
status = replaced.send("PUT", "/v1/kv/order?wait=relay&timeout=5s", b"done")[0]
finish_check([f"wait=relay answered {status} while the fleet's other relay was stopped, expected 504"] if status != 504 else [])
