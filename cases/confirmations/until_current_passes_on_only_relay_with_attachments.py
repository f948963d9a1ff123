#!/usr/bin/env python3
"""The only relay of a fleet stores a photo that a dispatcher has uploaded to it. A tablet is connected, and has all blocks.
The operator runs "dagkv status --until-current" on the relay, and gives it an empty disk once that succeeds.

Expected: the command does not succeed silently while the relay has the only copy of the photo. The control stores the photo as a value."""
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
path, photo = f"/v1/{'kv' if IS_CONTROL else 'attachments'}/orders/1/photo.jpg", os.urandom(500_000)
relay.call("PUT", path + "?wait=relay&timeout=30", photo)

check = run_command("status", "--data", relay.data_directory, "--until-current", "--timeout", "20s")
log_message(f"--until-current exits with {check.returncode}:", check.stdout, check.stderr)
if check.returncode == 0 and "attachment" not in check.stdout + check.stderr:
    wipe_node(relay)
    relay.start()
    wait_until(lambda: relay.get_status()["state"] == "ready", 60, "set-up: the relay is ready")
    is_readable = poll_until(lambda: relay.send("GET", path)[1] == photo, 15) is not None
    require(is_readable, f"--until-current approved the wipe without a warning, and the relay then answers {relay.send('GET', path)[0]} for the photo; expected 200, or no approval")
print("the photo is not lost, or the command has warned")
