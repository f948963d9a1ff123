#!/usr/bin/env python3
"""A tablet stays under 200 MiB whatever its API clients do. It has 600 watches, within its limit of 640, and one watched key gets a value of
1 MB every 1.5 s. TEST_CONTROL=1 watches another prefix."""
import os, resource, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
relay, = start_relays(1)
tablet = Node("tablet", peers=[relay], memory_limit_bytes=TABLET_MEMORY_BYTES)
wait_for_convergence([relay, tablet])
prefix = "orders/" if os.environ.get("TEST_CONTROL") == "1" else "catalog/"
watches = [open_unread_request(tablet, f"/v1/watch?prefix={prefix}") for _ in range(600)]
time.sleep(1)
peak_mib = 0
for write_count in range(1, 61):
    relay.put("catalog/parts", make_random_text(1000000))
    time.sleep(1.5)
    with contextlib.suppress(StopIteration):  # A killed process has no VmHWM.
        peak_mib = tablet.get_peak_rss_mib()
    if count_oom_kills(tablet):
        finish_check([f"the tablet was killed at its memory limit of 256 MiB after {write_count} writes"])
log_message(f"peak RSS {peak_mib:.0f} MiB")
finish_check([f"the tablet's peak RSS is {peak_mib:.0f} MiB, limit 200 MiB"] if peak_mib > 200 else [])
