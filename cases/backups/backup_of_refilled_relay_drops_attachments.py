#!/usr/bin/env python3
"""The only relay has 10 photos and a nightly backup. It loses its disk and starts on an empty one, as "A replaced relay" in docs/operations.md
allows. A tablet refills the values, but has never read the photos. The next nightly backup then writes the same file.

Expected: that file still has the photos, since it was their last copy, or the command at least says that the backup lacks them.
TEST_CONTROL=1 keeps the relay's disk.
"""
import os, sys, tarfile
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
PHOTO_COUNT, PHOTO_BYTES, BACKUP_PATH = 10, 100_000, f"{WORK_DIRECTORY}/nightly.tar"


def count_archived_photos() -> int:
    with tarfile.open(BACKUP_PATH) as archive:
        return sum(name.endswith(f"-{PHOTO_BYTES}") for name in archive.getnames())


relay = start_relays(1)[0]
tablet = Node("van-1", peers=[relay])
for number in range(PHOTO_COUNT):
    relay.call("PUT", f"/v1/attachments/orders/{number}/fan.jpg?wait=relay", os.urandom(PHOTO_BYTES))
wait_for_convergence([relay, tablet])
run_cli("backup", "--data", relay.data_directory, BACKUP_PATH)
require(count_archived_photos() == PHOTO_COUNT, "set-up: the first backup lacks photos")
if not IS_CONTROL:
    wipe_node(relay)
    relay.start()
    wait_for_convergence([relay, tablet])
wait_until(lambda: relay.get_status()["health"]["code"] not in ("catching_up", "uploading"), 30, "set-up: the end of the relay's catch-up")

result = subprocess.run([BINARY, "backup", "--data", relay.data_directory, BACKUP_PATH], env=ENVIRONMENT, capture_output=True, text=True)
output = (result.stdout + result.stderr).strip()
print(describe_node(relay), relay.send("POST", "/v1/verify")[1])
is_reported = count_archived_photos() == PHOTO_COUNT or "attachment" in output.replace(WORK_DIRECTORY, "")
finish_check([] if is_reported else [f"the file has {count_archived_photos()} of {PHOTO_COUNT} photos; the backup has exited with {result.returncode} and printed {output!r}"])
