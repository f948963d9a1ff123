#!/usr/bin/env python3
"""A tablet must prune its log at --retention-bytes, also if the blocks are large.

The relay overwrites 3 MiB of keys until it has written 720 MiB. TEST_CONTROL=1 writes the same bytes as blocks of 64 KiB.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

RETENTION_MIB, TOTAL_MIB, KEY_COUNT, VALUE_BYTES = 64, 720, 48, 64 << 10
MAX_DIRECTORY_MIB = 4 * RETENTION_MIB

relay = start_relays(1, flags=["--snapshot-min-bytes", "-1"])[0]
tablet = Node("tablet", peers=[relay], flags=["--retention-bytes", str(RETENTION_MIB << 20)])
wait_for_convergence([relay, tablet])
if os.environ.get("TEST_CONTROL"):
    write_overwrites(relay, TOTAL_MIB << 20, VALUE_BYTES, KEY_COUNT)
else:
    for _ in range((TOTAL_MIB << 20) // (KEY_COUNT * VALUE_BYTES)):
        operations = [{"key": f"churn/{index:06d}", "value_base64": base64.b64encode(os.urandom(VALUE_BYTES)).decode()} for index in range(KEY_COUNT)]
        relay.call("POST", "/v1/batch", json.dumps({"operations": operations}).encode())
wait_for_convergence([relay, tablet])
poll_until(lambda: measure_disk_mib(tablet.data_directory) <= MAX_DIRECTORY_MIB, 45, 1)
directory_mib = measure_disk_mib(tablet.data_directory)
log_message(directory_mib, "MiB;", describe_node(tablet))
finish_check([f"the tablet uses {directory_mib} MiB for 3 MiB of values and a retention of {RETENTION_MIB} MiB"] if directory_mib > MAX_DIRECTORY_MIB else [])
