#!/usr/bin/env python3
"""The only relay has --retention-age 8s. A tablet deletes a photo, and is then switched off. The relay has no unreplicated write, so it erases its log.

Expected: the photo leaves the relay's disk within 1.25 times the age plus 10 minutes, or its status has erasure_overdue.
The script ends as soon as that holds, so it takes those 10 minutes only while the bug shows. In the control, the tablet stays connected."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"


def run_command(*arguments: str) -> subprocess.CompletedProcess:
    """Runs the CLI, and returns its result for any exit code."""
    return subprocess.run([BINARY, *arguments], env=ENVIRONMENT, capture_output=True, text=True, timeout=120)


RETENTION_AGE_S = 8
set_up()
relay = Node("relay", "relay", initialize=True, flags=["--retention-age", f"{RETENTION_AGE_S}s"])
tablet = Node("tablet", peers=[relay])
wait_for_convergence([relay, tablet])
photo = os.urandom(100_000)
tablet.call("PUT", "/v1/attachments/orders/1/photo.jpg?wait=relay&timeout=30", photo)
tablet.call("DELETE", "/v1/kv/orders/1/photo.jpg?wait=relay&timeout=30")
if not IS_CONTROL:
    tablet.kill()


def list_copies() -> list[str]:
    copies = []
    for path in glob.glob(f"{relay.data_directory}/**", recursive=True):
        with contextlib.suppress(OSError), open(path, "rb") as file:
            copies += [os.path.dirname(os.path.relpath(path, relay.data_directory))] * (photo[:64] in file.read())
    return copies


limit_s = 1.25 * RETENTION_AGE_S + 600 + 10
if poll_until(lambda: not list_copies() or relay.get_status()["erasure_overdue"], limit_s, 2) is None:
    sys.exit(f"after {limit_s:.0f} s the deleted photo is in {list_copies()} of the relay, and erasure_overdue is false; expected no copy, or true")
print("the photo is erased, or its delay is reported")
