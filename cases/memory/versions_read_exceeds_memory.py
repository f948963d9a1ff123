#!/usr/bin/env python3
"""One GET /v1/versions of a key with many concurrent versions must not kill a 256 MiB tablet."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
version_count, value_bytes = int(os.environ.get("VERSION_COUNT", 1000)), int(os.environ.get("VALUE_BYTES", 64 << 10))
relays = start_relays(1)
tablet = Node("tablet", peers=relays, memory_limit_bytes=TABLET_MEMORY_BYTES)
import_concurrent_writes(relays[0], [(f"tablet-{index}", "hot", os.urandom(value_bytes)) for index in range(version_count)])
wait_for_convergence([*relays, tablet])
log_message("peak RSS before the read", tablet.get_peak_rss_mib())
try:
    status, content, _ = tablet.send("GET", os.environ.get("REQUEST_PATH", "/v1/versions/hot"))
    log_message(status, len(content), "bytes; peak RSS", tablet.get_peak_rss_mib())
except (OSError, fleet.http.client.HTTPException) as error:
    log_message("request failed:", repr(error))
time.sleep(1)
finish_check([f"OOM kill by one read of {version_count} versions of {value_bytes} B"] if count_oom_kills(tablet) else [])
