#!/usr/bin/env python3
"""After a split, only the relay has "default". It loses its disk, gets its statements again, and the tablet refills "north".
No device has a block of "default", so that stays joining.

Expected: the backup of all datasets succeeds within 10 s, at the latest after force-ready. TEST_CONTROL=1 leaves "default" open to the tablet.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from depots import *


def try_command(*arguments: str) -> subprocess.CompletedProcess:
    return subprocess.run([BINARY, *arguments, "--data", relay.data_directory], env=ENVIRONMENT, capture_output=True, text=True, timeout=60)


relay, = start_relays(1)
tablet = Node("tablet", peers=[relay])
describe_dataset("north", [relay])
grant_datasets(relay, tablet.name, "--write", "north")
wait_for_dataset([relay, tablet], "north")
wait_for_convergence([relay, tablet])
tablet.call("PUT", "/v1/datasets/north/kv/order?wait=relay", b"completed")
if os.environ.get("TEST_CONTROL") != "1":
    describe_dataset("default", [relay])
    wait_until(lambda: tablet.send("GET", "/v1/datasets/default/kv")[0] == 404, 60, "set-up: the tablet's departure from default")
wipe_node(relay)
relay.start()
with open(f"{CA_DIRECTORY}/statements.pem", "rb") as statements:
    relay.call("POST", "/v1/statements", statements.read())
wait_until(lambda: relay.send("GET", "/v1/datasets/north/kv/order")[0] == 200, 60, "set-up: the refill of north")
try_command("force-ready")
backup_arguments = ["backup", f"{WORK_DIRECTORY}/relay.tar"]
is_saved = poll_until(lambda: try_command(*backup_arguments).returncode == 0, 10) is not None
finish_check([] if is_saved else [f"the backup fails: {try_command(*backup_arguments).stderr.strip()}"])
