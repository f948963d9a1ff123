#!/usr/bin/env python3
"""A tablet uploads a photo to the only relay. The relay is then restored from an earlier backup, so the tablet's cache has the only copy.
The operator runs "dagkv status --until-current" on the tablet, and wipes it once that succeeds.

Expected: the command succeeds only once a relay has the photo. The control restores a backup that has the photo."""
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
data, archive, photo = ["--data", relay.data_directory], f"{WORK_DIRECTORY}/relay.tar", os.urandom(500_000)
run_cli("backup", *data, archive)
tablet.call("PUT", "/v1/attachments/orders/1/photo.jpg?wait=relay&timeout=30", photo)
wait_until(lambda: tablet.get_status()["pinned_attachment_bytes"] == 0, 30, "set-up: the tablet unpins the photo")
if IS_CONTROL:
    run_cli("backup", *data, archive)
stop_node(tablet)
wipe_node(relay)
run_cli("restore", *data, archive)
relay.start()

tablet.start()
check = run_command("status", "--data", tablet.data_directory, "--until-current", "--timeout", "40s")
log_message(f"--until-current exits with {check.returncode}:", check.stdout, check.stderr)
if check.returncode == 0:
    wipe_node(tablet)
    wait_until(lambda: relay.get_status()["state"] == "ready", 60, "set-up: the relay is ready")
    is_readable = poll_until(lambda: relay.send("GET", "/v1/attachments/orders/1/photo.jpg")[1] == photo, 15) is not None
    require(is_readable, f"--until-current approved the wipe, and the relay then answers {relay.send('GET', '/v1/attachments/orders/1/photo.jpg')[0]} for the photo; expected 200, or no approval")
print("the photo is not lost")
