#!/usr/bin/env python3
"""docs/api.md: a tablet stays under 200 MiB whatever its API clients do. That includes change feeds that wait for the blocks of a long cursor.

A relay issues a cursor after 4,000 tablets have returned; a CAR import stands for them. 630 clients, fewer than the limit of 640 waiting requests,
send it to a tablet that is behind. Each must get a response, such as 503 or 504. TEST_CONTROL=1 uses a cursor with 10 heads.
Observed: each waiting request keeps its parsed cursor outside every budget, and the kernel kills the tablet at 256 MiB.
"""
import collections, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

HEAD_COUNT, CLIENT_COUNT = 10 if os.environ.get("TEST_CONTROL") else 4000, 630
flags = ["--mdns=false"]
relay, = start_relays(1, flags=flags)
tablet = Node("tablet", peers=[relay], flags=flags, memory_limit_bytes=TABLET_MEMORY_BYTES)
wait_for_convergence([relay, tablet])
tablet.call("PUT", "/v1/sync-mode", b'{"mode":"off"}')
import_concurrent_writes(relay, [(f"tablet-{index}", f"orders/{index}/progress", b"done") for index in range(HEAD_COUNT)])
cursor = relay.call("GET", "/v1/changes?since=now")["cursor"]
results = []


def request_feed():
    try:
        results.append(tablet.send("POST", "/v1/changes", cursor.encode())[0])
    except (OSError, http.client.HTTPException) as error:
        results.append(type(error).__name__)


threads = [threading.Thread(target=request_feed, daemon=True) for _ in range(CLIENT_COUNT)]
for thread in threads:
    thread.start()
poll_until(lambda: len(results) == CLIENT_COUNT, 60)
log_message(f"cursor of {len(cursor)} B; results {dict(collections.Counter(results))}")
if count_oom_kills(tablet):
    finish_check([f"OOM kill at 256 MiB with {CLIENT_COUNT} feed requests whose cursor has {HEAD_COUNT} heads"])
peak_rss_mib = tablet.get_peak_rss_mib()
finish_check([f"peak RSS is {peak_rss_mib:.0f} MiB, expected under 200 MiB"] if peak_rss_mib >= 200 else [])
