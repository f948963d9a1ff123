#!/usr/bin/env python3
"""An unpruned tablet has 40 MiB of offline writes and 3 MiB of free space, and verify meets a flipped bit in a table of its index.
It must finish the rebuild or wait for space, so that it serves its intact keys and uploads its writes.

TEST_CONTROL=1 leaves the disk space free.
"""
import contextlib, glob, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

FREE_BYTES = 1 << 40 if os.environ.get("TEST_CONTROL") else 3 << 20


def list_value_tables() -> list[str]:
    paths = []
    for path in glob.glob(f"{tablet.data_directory}/index/[0-9]*.sst"):
        with contextlib.suppress(FileNotFoundError), open(path, "rb") as file:
            if "-" not in os.path.basename(path) and len(file.read()) > 3 << 20:
                paths.append(path)
    return paths


def is_serving() -> bool:
    return tablet.send("GET", "/v1/kv/probe")[0] == 200


set_up()
disk = mount_tmpfs("disk", 300)
relay = Node("relay", "relay", initialize=True, flags=["--snapshot-min-bytes", str(1 << 40)])
tablet = Node("tablet", peers=[relay], data_directory=disk + "/data")
wait_for_convergence([relay, tablet])
stop_node(relay)
write_overwrites(tablet, 40 << 20, key_count=640)
tablet.put("probe", "x")
require(poll_until(list_value_tables, 60) is not None, "set-up: the tablet has copied no values to its index")
stop_node(tablet)
with open(max(list_value_tables(), key=os.path.getsize), "r+b") as table:
    content = table.read()
    os.pwrite(table.fileno(), bytes([content[len(content) // 2] ^ 1]), len(content) // 2)
tablet.start()
with open(f"{disk}/filler", "wb") as filler:
    # A refused write makes the tablet remove its value cache, which frees space again.
    while (excess_bytes := shutil.disk_usage(disk).free - FREE_BYTES) > 0:
        with contextlib.suppress(OSError):
            os.posix_fallocate(filler.fileno(), os.path.getsize(filler.name), excess_bytes)
        for _ in range(3):
            tablet.send("PUT", "/v1/kv/probe", b"x")
            time.sleep(0.5)
require(is_serving() and not tablet.get_counter("index_rebuilds"), "set-up: the tablet does not serve before the verification")
tablet.send("POST", "/v1/verify")
require(poll_until(lambda: "will be rebuilt" in read_log(tablet), 60) is not None, "set-up: the tablet has not found the damage")
poll_until(lambda: tablet.get_counter("index_rebuilds") or "will be resumed" in read_log(tablet), 15)
relay.start()
tablet.send("POST", "/v1/network-changed")
if poll_until(lambda: is_serving() and relay.get("probe")[0] == 200, 40) is not None:
    finish_check([])
finish_check([f"free_bytes = {shutil.disk_usage(disk).free}, the relay answers {relay.get('probe')[0]} for the last write, and the tablet {tablet.send('GET', '/v1/kv/probe')[1][:250]!r}"])
