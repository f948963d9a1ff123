#!/usr/bin/env python3
"""A new tablet must join if its disk holds twice the state, its retention and its reserve.

TEST_CONTROL=1 restarts the tablet once during the download, on the same disk.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

STATE_MIB, RETENTION_MIB, RESERVE_MIB, VALUE_BYTES = 160, 32, 120, 64 << 10
DISK_MIB = 2 * STATE_MIB + RETENTION_MIB + RESERVE_MIB + 8

relay = start_relays(1)[0]
write_overwrites(relay, STATE_MIB << 20, VALUE_BYTES, (STATE_MIB << 20) // VALUE_BYTES, "photo/")
write_overwrites(relay, 2 * STATE_MIB << 20)
mount_point = mount_tmpfs("disk", DISK_MIB)
tablet = Node("tablet", peers=[Link(relay, 30_000_000)], data_directory=f"{mount_point}/data", flags=["--retention-bytes", str(RETENTION_MIB << 20)])
require(poll_until(lambda: tablet.get_status()["snapshot_bytes"] > 1 << 20, 30, 0.05) is not None, "set-up: timeout in the wait for the download")
if os.environ.get("TEST_CONTROL"):
    stop_node(tablet)
    tablet.start()
elapsed_s = poll_until(lambda: has_converged([relay, tablet]), 120)
status = tablet.get_status()
log_message(elapsed_s, describe_node(tablet))
finish_check([] if elapsed_s is not None else [f"after 120 s, a tablet with {DISK_MIB} MiB for a state of {STATE_MIB} MiB is {status['state']}: {status['health']['message']}"])
