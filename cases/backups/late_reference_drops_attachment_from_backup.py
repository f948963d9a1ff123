#!/usr/bin/env python3
"""The only relay has a photo and a nightly backup. It loses its disk and starts on an empty one. The first tablet to refill it was offline when the photo
was put, and the relay is backed up to another file. A second tablet then brings the reference, but has never read the photo. The nightly backup follows.

Expected: the nightly file still has the photo, since it was its last copy.
TEST_CONTROL=1 connects the second tablet before the relay's first backup.
"""
import os, sys, tarfile
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
PHOTO_BYTES, PHOTO_KEY, BACKUP_PATH = 100_000, "orders/1/fan.jpg", f"{WORK_DIRECTORY}/nightly.tar"


def has_archived_photo() -> bool:
    with tarfile.open(BACKUP_PATH) as archive:
        return any(name.endswith(f"-{PHOTO_BYTES}") for name in archive.getnames())


def run_backup(path: str) -> None:
    result = subprocess.run([BINARY, "backup", "--data", relay.data_directory, path], env=ENVIRONMENT, capture_output=True, text=True)
    log_message("the backup has exited with", result.returncode, result.stderr.strip())


relay = start_relays(1)[0]
early, late = Node("van-1", peers=[relay]), Node("van-2", peers=[relay])
# This photo stays in the cache of its author, which gives it back to the relay.
wait_for_convergence([relay, early, late])
early.call("PUT", "/v1/attachments/orders/0/fan.jpg?wait=relay", os.urandom(1000))
wait_for_convergence([relay, early, late])
stop_node(early)
relay.call("PUT", f"/v1/attachments/{PHOTO_KEY}", os.urandom(PHOTO_BYTES))
wait_for_convergence([relay, late])
stop_node(late)
run_backup(BACKUP_PATH)
require(has_archived_photo(), "set-up: the first backup lacks the photo")

wipe_node(relay)
relay.start()
for tablet in [late, early] if IS_CONTROL else [early]:
    tablet.start()
    wait_for_convergence([relay, tablet])
wait_until(lambda: glob.glob(f"{relay.data_directory}/attachments/*-1000"), 60, "set-up: the refill of the cached photo")
run_backup(f"{WORK_DIRECTORY}/other.tar")
if not IS_CONTROL:
    late.start()
wait_until(lambda: relay.get(PHOTO_KEY)[0] == 200, 60, "set-up: the arrival of the reference")
run_backup(BACKUP_PATH)
finish_check([] if has_archived_photo() else ["the nightly backup has replaced the last copy of the photo"])
