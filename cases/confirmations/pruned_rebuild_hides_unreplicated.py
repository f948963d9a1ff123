#!/usr/bin/env python3
"""A pruned, offline tablet has a write that no peer holds. One bit flips in each table while it is stopped, so its start rebuilds the index.
unreplicated_blocks must still count that write.

TEST_CONTROL=1 does not prune.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"


def flip_bit(path):
    with contextlib.suppress(FileNotFoundError), open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([file.read(1)[0] ^ 1]), 0)


relay, = start_relays(1)
link = Link(relay)
tablet = Node("tablet", peers=[link], flags=[] if IS_CONTROL else ["--retention-bytes", str(16 << 20)])
wait_for_convergence([relay, tablet])
write_overwrites(relay, 48 << 20)
wait_for_convergence([relay, tablet])
require(IS_CONTROL or poll_until(lambda: tablet.get_status().get("pruned_blocks"), 60) is not None, "set-up: the tablet has not pruned")
link.set_enabled(False)
tablet.put("order/1", "done")
require(tablet.get_status()["unreplicated_blocks"] == 1, "set-up: the write is not unreplicated")
stop_node(tablet)
for name in os.listdir(f"{tablet.data_directory}/index"):
    if name.endswith(".sst"):
        flip_bit(f"{tablet.data_directory}/index/{name}")
tablet.start()
require("an empty one replaces it" in read_log(tablet), "set-up: the start has not read the damage")
is_counted = poll_until(lambda: tablet.get_status()["unreplicated_blocks"] > 0, 20) is not None
log_message(describe_node(tablet), tablet.get_status()["health"])
require(relay.get("order/1")[0] == 404, "set-up: the relay has the write")
link.set_enabled(True)
require(poll_until(lambda: relay.get("order/1")[0] == 200, 60) is not None, "set-up: the tablet has not kept the write")
finish_check([] if is_counted else ["unreplicated_blocks was 0 for 20 s, although only this tablet had order/1"])
