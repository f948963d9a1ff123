#!/usr/bin/env python3
"""Only relay-1 has --retention-age, and it has erased a deleted photo. A tablet that still caches the photo runs `until-current` through relay-0.
Expected: the photo does not return to relay-1. TEST_CONTROL=1 omits `until-current`.
"""
import os, sys
from concurrent.futures import ThreadPoolExecutor
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
PHOTO = os.urandom(200_000)


def has_attachment(node: Node) -> bool:
    for path in glob.glob(f"{node.data_directory}/attachments/*"):
        with contextlib.suppress(OSError), open(path, "rb") as file:
            if PHOTO[:32] in file.read():
                return True
    return False


first, = start_relays(1)
second, tablet = Node("relay-1", "relay", peers=[first], flags=["--retention-age", "8s"]), Node("tablet", peers=[first])
wait_for_convergence([first, second, tablet])
tablet.call("PUT", "/v1/attachments/photo", PHOTO)
tablet.call("GET", "/v1/until-current?timeout=60s")
wait_until(lambda: has_attachment(second), 60, "set-up: the copy on relay-1")
tablet.delete("photo")
wait_until(lambda: not has_attachment(second), 60, "set-up: the erasure")
has_returned = False
with ThreadPoolExecutor(1) as executor:
    request = executor.submit(tablet.call, "GET", "/v1/status" if IS_CONTROL else "/v1/until-current?timeout=60s")
    while not request.done():
        has_returned = has_returned or has_attachment(second)
        time.sleep(0.05)
    request.result()
finish_check(["the erased photo is on relay-1 again, expected no copy"] if has_returned or has_attachment(second) else [])
