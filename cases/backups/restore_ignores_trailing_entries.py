#!/usr/bin/env python3
"""A nightly job appends by mistake (`dagkv backup >> FILE`, with or without gzip), so the file holds an old backup and then a new one.
`restore` refuses an altered archive, or one with any undocumented entry. So it must refuse these files, or restore the new backup.
It must also refuse a backup to which `tar -r` has added a file.

TEST_CONTROL=1 overwrites the file instead, and adds no entry."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
import gzip, io, tarfile
IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"

relay, = start_relays(1)
backups = []
for value in ("old", "new"):
    relay.put("order", value)
    backups.append(subprocess.run([BINARY, "backup", "--data", relay.data_directory], env=ENVIRONMENT, capture_output=True, check=True).stdout)
relay.flags.append("--force-ready")


def read_restored_value(archive):
    """Returns the value of the key `order` after a restore of archive, or None if the restore fails."""
    wipe_node(relay)
    os.mkdir(relay.data_directory)
    if subprocess.run([BINARY, "restore", "--data", relay.data_directory], env=ENVIRONMENT, input=archive, capture_output=True).returncode != 0:
        return None
    relay.start()
    wait_until(lambda: relay.get_status()["state"] == "ready", 30, "the restored relay is ready")
    return relay.get("order")[1] or "(absent)"


failures, parts = [], backups[1:] if IS_CONTROL else backups
for description, archive in (("appended backups", b"".join(parts)), ("appended gzipped backups", b"".join(map(gzip.compress, parts)))):
    if (value := read_restored_value(archive)) not in (("new",) if IS_CONTROL else ("new", None)):
        failures.append(f"the restore of {description} gives the value {value!r}, expected a refusal or 'new'")
if not IS_CONTROL:
    extended = io.BytesIO(backups[1])
    with tarfile.open(fileobj=extended, mode="a") as archive:
        archive.addfile(tarfile.TarInfo("notes.txt"))
    if read_restored_value(extended.getvalue()) is not None:
        failures.append("restore accepted an archive with the entry notes.txt, expected a refusal")
finish_check(failures)
