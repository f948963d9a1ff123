#!/usr/bin/env python3
"""A segment of the journal of an offline tablet is truncated to 0 bytes. `dagkv verify` must write its blocks again, and must leave an intact file alone.

TEST_CONTROL=1 truncates nothing."""
import glob, os, pathlib, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

relay, = start_relays(1)
link = Link(relay)
tablet = Node("tablet", peers=[link])
wait_for_convergence([relay, tablet])
link.set_enabled(False)
photos = [os.urandom(100_000) for _ in range(20)]
for index, photo in enumerate(photos):
    tablet.call("PUT", f"/v1/kv/photo/{index}", photo)
segment = pathlib.Path(min(glob.glob(f"{tablet.data_directory}/journal/*.own")))
inode = segment.stat().st_ino

failures = []
if not tablet.call("POST", "/v1/verify")["ok"] or segment.stat().st_ino != inode:
    failures.append("verify took an intact segment for damaged")
if os.environ.get("TEST_CONTROL") != "1":
    os.truncate(segment, 0)
is_verified = tablet.call("POST", "/v1/verify")["ok"]
content = b"".join(path.read_bytes() for path in segment.parent.iterdir())
if not is_verified or any(content.count(photo[-100:]) != 2 for photo in photos):
    failures.append("the journal does not have two copies of each write after verify")
finish_check(failures)
