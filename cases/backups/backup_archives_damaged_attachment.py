#!/usr/bin/env python3
"""One bit of a photo flips on the disk of relay-0, while relay-1 is intact. The nightly "dagkv backup FILE" then runs on relay-0, over the
good FILE of the previous night. Variant 2 stops relay-1 and runs "dagkv verify" first, so that the node knows of the damage.

Expected: the backup fails and leaves FILE as it is (docs/cli.md), or it has the intact photo.
TEST_CONTROL=1 flips no bit.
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


import tarfile

PHOTO = os.urandom(300_000)


def has_intact_photo(path):
    with tarfile.open(path) as archive:
        return any(archive.extractfile(member).read(len(PHOTO)) == PHOTO for member in archive if member.size >= len(PHOTO))


with set_up_phase():
    relay, other = start_relays(2)
    data = ["--data", relay.data_directory]
    relay.call("PUT", "/v1/attachments/orders/1/fan.jpg?wait=relay", PHOTO)
    run_cli("status", *data, "--until-current")
    paths = [f"{WORK_DIRECTORY}/backup-{index}.tar" for index in range(2)]
    for path in paths:
        run_cli("backup", *data, path)
        require(has_intact_photo(path), "the first backup lacks the photo")
    if not IS_CONTROL:
        with open(glob.glob(f"{relay.data_directory}/attachments/*-{len(PHOTO)}")[0], "r+b") as file:
            os.pwrite(file.fileno(), bytes([PHOTO[70_000] ^ 1]), 70_000)

exit_codes = [try_cli("backup", *data, paths[0])[0]]
stop_node(other)
try_cli("verify", *data)
damaged_count = relay.get_status()["damaged_attachments"]
exit_codes.append(try_cli("backup", *data, paths[1])[0])
are_intact = [has_intact_photo(path) for path in paths]
print(f"backup exited with {exit_codes} before and after verify (damaged_attachments {damaged_count}); observed an intact photo in FILE: {are_intact}, expected [True, True]")
sys.exit(0 if all(are_intact) else 1)
