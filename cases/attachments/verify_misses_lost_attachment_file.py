#!/usr/bin/env python3
"""The only relay stores a photo, and a backup is saved. The attachment's file then disappears, as after a repair of the file system.

Expected: "dagkv verify" reports a problem, or the health does, so that the operator can restore the backup before it is replaced.
The control truncates the file instead."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"


def run_command(*arguments: str) -> subprocess.CompletedProcess:
    """Runs the CLI, and returns its result for any exit code."""
    return subprocess.run([BINARY, *arguments], env=ENVIRONMENT, capture_output=True, text=True, timeout=120)


set_up()
relay = Node("relay", "relay", initialize=True)
tablet = Node("tablet", peers=[relay])
wait_for_convergence([relay, tablet])
data, photo = ["--data", relay.data_directory], os.urandom(500_000)
relay.call("PUT", "/v1/attachments/orders/1/photo.jpg?wait=relay&timeout=30", photo)
run_cli("backup", *data, f"{WORK_DIRECTORY}/relay.tar")
stop_node(relay)
paths = [path for name in ("pinned", "attachments") for path in glob.glob(f"{relay.data_directory}/{name}/*") if os.path.getsize(path) >= len(photo)]
require(len(paths) == 1, f"set-up: expected one attachment file, found {paths}")
os.truncate(paths[0], 0) if IS_CONTROL else os.remove(paths[0])
relay.start()
wait_until(lambda: relay.get_status()["health"]["code"] == "current", 60, "set-up: the tablet reconnects")
require(relay.send("GET", "/v1/attachments/orders/1/photo.jpg")[0] != 200, "set-up: the photo is still readable")

verification = run_command("verify", *data)
is_reported = verification.returncode != 0 or poll_until(lambda: relay.get_status()["health"]["severity"] != "ok", 15) is not None
require(is_reported, f"the photo is unreadable, verify prints {verification.stdout.strip()!r} and the health is {relay.get_status()['health']}; expected a reported problem")
print("the loss is reported")
