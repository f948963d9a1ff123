#!/usr/bin/env python3
"""One bit of a photo flips on the only relay, while the connected tablet that took it has an intact copy in its cache. "dagkv verify" finds
the damage. The tablet stays connected for 60 s more, and is then switched off.

Expected: the relay serves the photo, since "a damaged file is repaired from a peer" (docs/attachments.md).
TEST_CONTROL=1 lets a second relay have the intact copy instead.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"


@contextlib.contextmanager
def set_up_phase():
    """Prefixes the message of any failure within the block with "set-up:"."""
    try:
        yield
    except SystemExit as error:
        sys.exit(f"set-up: {error}")


def try_cli(*arguments):
    """Returns (exit code, stdout and stderr)."""
    result = subprocess.run([BINARY, *arguments], env=ENVIRONMENT, capture_output=True, text=True, timeout=120)
    return result.returncode, (result.stdout + result.stderr).strip()


PHOTO, PATH = os.urandom(300_000), "/v1/attachments/orders/1/fan.jpg"

with set_up_phase():
    relay, *others = start_relays(2 if IS_CONTROL else 1)
    tablet = Node("van-1", peers=[relay])
    wait_for_convergence([relay, tablet])
    tablet.call("PUT", PATH, PHOTO)
    run_cli("status", "--data", tablet.data_directory, "--until-current")
    # The damage comes long after the upload, so nothing of that transfer is left in the relay's memory.
    stop_node(relay)
    relay.start()
    run_cli("status", "--data", relay.data_directory, "--until-current")
    run_cli("status", "--data", tablet.data_directory, "--until-current")
    with open(glob.glob(f"{relay.data_directory}/attachments/*-{len(PHOTO)}")[0], "r+b") as file:
        os.pwrite(file.fileno(), bytes([PHOTO[70_000] ^ 1]), 70_000)
    require("damaged" in try_cli("verify", "--data", relay.data_directory)[1], "verify has not found the damage")

poll_until(lambda: relay.get_status()["damaged_attachments"] == 0, 60)
log_message(relay.get_status()["health"])
for node in (tablet, *others):
    stop_node(node)
try:
    is_intact = relay.send("GET", PATH)[:2] == (200, PHOTO)
except http.client.HTTPException:
    is_intact = False
print(f"observed that the relay serves the intact photo: {is_intact}, expected True")
sys.exit(0 if is_intact else 1)
