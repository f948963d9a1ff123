#!/usr/bin/env python3
"""A tablet must stay under 200 MiB whatever its API clients do. It may refuse the file.

A CAR file has 500,000 blocks with one common parent, each of which becomes a head. TEST_CONTROL=1 imports 4,000 such blocks."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

HEAD_COUNT = 4000 if os.environ.get("TEST_CONTROL") == "1" else 500_000
set_up()
tablet = Node("tablet", initialize=True, memory_limit_bytes=TABLET_MEMORY_BYTES)
try:
    log_message(import_concurrent_writes(tablet, [("author", f"order/{index}", b"open") for index in range(HEAD_COUNT)]))
except (OSError, http.client.HTTPException, SystemExit) as error:
    log_message(repr(error))
time.sleep(2)
if count_oom_kills(tablet):
    finish_check([f"OOM kill during the import of {HEAD_COUNT} concurrent blocks"])
finish_check([f"peak RSS {tablet.get_peak_rss_mib():.0f} MiB"] if tablet.get_peak_rss_mib() > 200 else [])
