#!/usr/bin/env python3
"""An offline tablet has two unreplicated writes, and one sector of one instance of the first in the log becomes unreadable while the tablet is stopped.
The write has an intact instance in other sectors, so it must reach the relay, although a page cache with large folios fails the reads of those too.

TEST_CONTROL=1 overwrites that sector with random bytes instead."""
import glob, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from failing_disk import *

SECTOR_BYTES, VALUE_BYTES = 4096, 15_000

relay, disk = start_relays(1)[0], FailingDisk()
tablet = Node("tablet", peers=[relay], data_directory=f"{disk.mount_point}/data")
wait_for_convergence([relay, tablet])
for index in range(20):  # Their replay makes the kernel read ahead in large folios.
    relay.call("PUT", f"/v1/kv/manual/{index}", os.urandom(VALUE_BYTES))
    wait_for_convergence([relay, tablet])
stop_node(relay)
photo = os.urandom(VALUE_BYTES)
tablet.call("PUT", "/v1/kv/photo", photo)
tablet.call("PUT", "/v1/kv/video", os.urandom(200_000))  # No large folio crosses the end of a file.
stop_node(tablet)
path = max(glob.glob(f"{tablet.data_directory}/log/*.log"))
with open(path, "r+b") as file:
    content = file.read()
    require(content.count(photo[-100:]) == 2, "set-up: the log does not have two instances of the write")
    offset = content.find(photo[-100:]) // SECTOR_BYTES * SECTOR_BYTES
    if os.environ.get("TEST_CONTROL"):
        os.pwrite(file.fileno(), os.urandom(SECTOR_BYTES), offset)
if os.environ.get("TEST_CONTROL"):
    evict_pages(path)
else:
    disk.add_bad_sector(path, offset)
relay.start()
tablet.start()
is_uploaded = poll_until(lambda: relay.send("GET", "/v1/kv/photo")[1] == photo, 60) is not None
finish_check([] if is_uploaded else [f"one bad sector has lost an acknowledged write: {describe_node(tablet)}"])
