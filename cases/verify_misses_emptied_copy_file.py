#!/usr/bin/env python3
"""A file in copies/ of an offline tablet is truncated to 0 bytes. `dagkv verify` must write it again, and must leave an intact file alone.

TEST_CONTROL=1 truncates nothing."""
import glob, os, pathlib, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "lib"))
from faults import *

relay, = start_relays(1)
link = Link(relay)
tablet = Node("tablet", peers=[link])
wait_for_convergence([relay, tablet])
link.set_enabled(False)
for index in range(2000):
    tablet.call("PUT", f"/v1/kv/photo/{index}", os.urandom(100_000))
    if copy_paths := sorted(glob.glob(f"{tablet.data_directory}/copies/copy-*")):
        break
require(copy_paths, "set-up: the tablet has no copy file")
copy_file = pathlib.Path(copy_paths[0])
original, inode = copy_file.read_bytes(), copy_file.stat().st_ino

failures = []
if not tablet.call("POST", "/v1/verify")["ok"] or copy_file.stat().st_ino != inode:
    failures.append("verify took an intact copy file for damaged")
if os.environ.get("TEST_CONTROL") != "1":
    os.truncate(copy_file, 0)
if not tablet.call("POST", "/v1/verify")["ok"] or copy_file.read_bytes() != original:
    failures.append(f"the copy file has {copy_file.stat().st_size} of {len(original)} bytes after verify")
finish_check(failures)
