#!/usr/bin/env python3
"""With --retention-age, a deleted value must leave every file of a tablet, also if one sector of its log was bad at a start.

The tablet runs on ext4 over a block device with one bad sector, which holds a part of a relay's large value. The case waits for
90 s with an age of 8 s. It fails only if the value has left every other file, and so the erasure has run, and no erasure_overdue is reported.
TEST_CONTROL=1 has no bad sector.
"""
import glob, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from failing_disk import *


def find_offset(path: str, marker: bytes) -> int:
    """Returns the first offset of marker in path, or -1. It skips bad sectors and removed files."""
    content = b""
    with contextlib.suppress(FileNotFoundError), open(path, "rb", buffering=0) as file:
        for offset in range(0, os.fstat(file.fileno()).st_size, 4096):
            try:
                content += os.pread(file.fileno(), 4096, offset)
            except OSError:
                content += bytes(4096)
    return content.find(marker)


def list_files_with(marker: bytes) -> list[str]:
    paths = glob.glob(f"{tablet.data_directory}/**", recursive=True)
    return [os.path.relpath(path, tablet.data_directory) for path in paths if os.path.isfile(path) and find_offset(path, marker) >= 0]


relay, disk = start_relays(1)[0], FailingDisk()
tablet = Node("tablet", peers=[relay], data_directory=f"{disk.mount_point}/data", flags=["--retention-age", "24h"])
wait_for_convergence([relay, tablet])
time.sleep(3)
personal_data, photo = os.urandom(2000), os.urandom(200000)
for key, value in (("customer", personal_data), ("photo", photo)):
    relay.call("PUT", f"/v1/kv/{key}", value)
    wait_for_convergence([relay, tablet])
stop_node(tablet)
marker, photo_marker = personal_data[1000:1032], photo[100000:100032]
log_names = [name for name in list_files_with(marker) if name.startswith("log/") and name in list_files_with(photo_marker)]
require(log_names, "set-up: no log file has both values")
if not os.environ.get("TEST_CONTROL"):
    path = f"{tablet.data_directory}/{log_names[0]}"
    disk.add_bad_sector(path, find_offset(path, photo_marker))

tablet.flags = ["--retention-age", "8s"]
tablet.start()
relay.delete("customer")
wait_for_convergence([relay, tablet])
poll_until(lambda: not list_files_with(marker), float(os.environ.get("ERASURE_TIMEOUT_S", 90)), 2)
log_message(describe_node(tablet))
remaining_names, status = list_files_with(marker), tablet.get_status()
require(not any(name.startswith(("log/", "index/", "values/")) for name in remaining_names), f"set-up: the erasure has not run, and left {remaining_names}")
finish_check([f"the deleted value is still in {remaining_names}, with health {status['health']['code']!r} and no erasure_overdue"]
             if remaining_names and not status.get("erasure_overdue") else [])
