#!/usr/bin/env python3
"""A tablet prunes while another program fills its disk, and has free space again for 10 s. It then stops, and its index is damaged.
After the rebuild, its relay has every block, so the tablet must remove the damaged index, with its space and its deleted values.

The outcome depends on the order of a tablet's writes to its disk, so eight tablets run. TEST_CONTROL=1 leaves 20 MiB free during the prune.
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
tablets = [Node(f"tablet-{index}", peers=[relay], data_directory=mount_tmpfs(f"disk-{index}", 200) + "/data") for index in range(8)]
wait_for_convergence([relay, *tablets])
write_overwrites(relay, 20 << 20, key_count=9999)
wait_for_convergence([relay, *tablets])
time.sleep(3)
for tablet in tablets:
    with open(f"{tablet.data_directory}.filler", "wb") as filler, contextlib.suppress(OSError):
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(tablet.data_directory).free - (IS_CONTROL * 20 << 20))
poll_until(lambda: all(tablet.get_status().get("pruned_blocks") for tablet in tablets), 20)
for tablet in tablets:
    os.remove(f"{tablet.data_directory}.filler")
time.sleep(10)
tablets = [tablet for tablet in tablets if tablet.get_status().get("pruned_blocks")]
require(tablets, "set-up: no tablet has pruned")
for tablet in tablets:
    stop_node(tablet)
    for name in os.listdir(f"{tablet.data_directory}/index"):
        if name.endswith(".sst"):
            flip_bit(f"{tablet.data_directory}/index/{name}")
    tablet.start()
    require("rebuilding the index" in read_log(tablet), "set-up: the start has not read the damage")
wait_for_convergence([relay, *tablets])
poll_until(lambda: not any(map(has_retired_index, tablets)), 30)
finish_check([f"{tablet.name} keeps its retired index 30 s after its convergence" for tablet in tablets if has_retired_index(tablet)])
