#!/usr/bin/env python3
"""A tablet is off during each of 6 imports, which overwrite all its 20,000 values of 1 kB in batches of 100. It catches up by layers after each.

Expected: within 100 s of the last return, it uses no more than twice the size that snapshots.md gives ("Disk sizes": twice the state, plus the retention).
TEST_CONTROL=1 imports one key in each block.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

BATCH_SIZE = 1 if os.environ.get("TEST_CONTROL") == "1" else 100
KEY_COUNT, VALUE_BYTES, RETENTION_BYTES, ABSENCE_COUNT = 20_000, 1000, 5_000_000, 6
DOCUMENTED_MIB = (2 * KEY_COUNT * VALUE_BYTES + RETENTION_BYTES) >> 20


def overwrite_values() -> None:
    operations = ({"key": f"part/{index % KEY_COUNT:06d}", "value_base64": base64.b64encode(os.urandom(VALUE_BYTES)).decode()} for index in range(2 * KEY_COUNT))
    relay.call("POST", f"/v1/import?batch_size={BATCH_SIZE}", "".join(json.dumps(operation) + "\n" for operation in operations).encode())
    wait_for_layers(relay)


relay, = start_relays(1, flags=["--snapshot-min-bytes", str(1 << 40)])  # It never prefers key ranges.
overwrite_values()
tablet = Node("tablet", peers=[relay], flags=["--retention-bytes", str(RETENTION_BYTES)])
wait_for_convergence([relay, tablet])
require(list_store_files(tablet, "layers"), f"set-up: the tablet has joined in another way: {describe_node(tablet)}")
time.sleep(5)  # The first collection needs no growth, and follows a quiet time of 2 s.
for _ in range(ABSENCE_COUNT):
    stop_node(tablet)
    overwrite_values()
    tablet.start()
    wait_for_convergence([relay, tablet])

elapsed_s = poll_until(lambda: measure_disk_mib(tablet.data_directory) <= 2 * DOCUMENTED_MIB, 100, 1)
require_equal_state([relay, tablet])
usage = f"the tablet uses {measure_disk_mib(tablet.data_directory)} MiB, with {len(list_store_files(tablet, 'layers'))} layer files; the documented size is {DOCUMENTED_MIB} MiB"
log_message(usage)
finish_check([usage] if elapsed_s is None else [])
