#!/usr/bin/env python3
"""An offline tablet has about 35 MB of unreplicated photos, and one bit flips in the first copy of one. The operator moves the tablet to
new hardware with `dagkv backup` and `dagkv restore`, and connects it. One flipped bit loses nothing, and a backup has every write,
so the relay must end with every photo and with its whole history.

TEST_CONTROL=1 flips the same bit, and connects the original directory instead of the restored one."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
PHOTO_BYTES, MAX_PHOTO_COUNT = 500_000, 200


def read_checkpointed_log(node):
    directory, content = f"{node.data_directory}/log", b""
    for name in sorted(os.listdir(directory))[:-1]:  # The last file is the open segment.
        with contextlib.suppress(FileNotFoundError), open(f"{directory}/{name}", "rb") as file:
            content += file.read()
    return content


def get_marker(photo):
    return photo[PHOTO_BYTES // 2:][:32]


relay, = start_relays(1)
link = Link(relay)
tablet = Node("tablet", peers=[link])
wait_for_convergence([relay, tablet])
link.set_enabled(False)
photos = []
while not photos or get_marker(photos[0]) not in read_checkpointed_log(tablet):
    require(len(photos) < MAX_PHOTO_COUNT, "set-up: the tablet wrote no checkpoint")
    photos.append(os.urandom(PHOTO_BYTES))
    tablet.call("PUT", f"/v1/kv/photo/{len(photos) - 1}", photos[-1])
    # The pause lets the index take the values so far. The last photos then exist in the log only, as recent writes do.
    time.sleep(4 if len(photos) == 65 else 0.1 if len(photos) < 65 else 1)
time.sleep(3)
checkpointed_log = read_checkpointed_log(tablet)
damaged_photo = next(photo for photo in reversed(photos) if get_marker(photo) in checkpointed_log)
require(damage_marker(tablet, get_marker(damaged_photo)) == 1, "set-up: the photo is not in exactly one log file")
backup_file = f"{WORK_DIRECTORY}/tablet.tar"
run_cli("backup", "--data", tablet.data_directory, backup_file)
stop_node(tablet)
if not IS_CONTROL:
    shutil.rmtree(tablet.data_directory)
    run_cli("restore", "--data", tablet.data_directory, backup_file)
link.set_enabled(True)
tablet.start()
poll_until(lambda: has_converged([relay, tablet]), 150)
for node in (relay, tablet):
    log_message(describe_node(node))
absent_count = sum(relay.send("GET", f"/v1/kv/photo/{index}")[1] != photo for index, photo in enumerate(photos))
failures = [f"the relay lacks {absent_count} of {len(photos)} acknowledged photos"] if absent_count else []
if relay.get_status()["history_incomplete"]:
    failures.append("the relay has history_incomplete, expected the whole history")
finish_check(failures)
