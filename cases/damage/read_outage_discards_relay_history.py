#!/usr/bin/env python3
"""The disk of the only relay fails all reads for 45 s, while a client exports the history. Once the disk works again, the relay must have its whole history.

No byte on the disk changes. The relay runs on ext4 over a block device that returns EIO. The first 512 KiB of its log are not in the page cache,
and the rest of its files still are. Its tablet has joined by a snapshot. TEST_CONTROL=1 fails no read.
"""
import glob, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from failing_disk import *

OUTAGE_DURATION_S = 45


def export_history() -> tuple[int, int]:
    """Returns the HTTP status, which is 0 for a truncated response, and the size."""
    try:
        status, content, _ = relay.send("GET", "/v1/history")
        return status, len(content)
    except (OSError, http.client.HTTPException):
        return 0, 0


disk = FailingDisk()
relay = start_relays(1, flags=["--snapshot-min-bytes", "20000"], data_directory=f"{disk.mount_point}/data")[0]
relay.import_chain(generate_orders(200000, 1, 40000))
tablet = Node("tablet", peers=[relay])
wait_for_convergence([relay, tablet], 100)
require(tablet.get_counter("snapshots_installed") > 0, "set-up: the tablet has not taken a snapshot")
time.sleep(8)
expected = export_history()
require(expected[0] == 200, f"set-up: the export has returned {expected[0]}")

with open(min(glob.glob(f"{relay.data_directory}/log/*")), "rb") as oldest_file:
    os.posix_fadvise(oldest_file.fileno(), 0, 512 << 10, os.POSIX_FADV_DONTNEED)
disk.fails_all_reads = not os.environ.get("TEST_CONTROL")
log_message("export during the outage:", export_history())
time.sleep(OUTAGE_DURATION_S)
disk.fails_all_reads = False
log_message(describe_node(relay))

is_complete = poll_until(lambda: export_history() == expected, 40, 5) is not None
log_message(describe_node(relay))
finish_check([] if is_complete else [f"40 s after the outage, the relay's history lacks {relay.get_status()['pruned_blocks']} blocks, and its export returns {export_history()[0]}"])
