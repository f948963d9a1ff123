#!/usr/bin/env python3
"""A tablet must stay under 200 MiB when clients read short pages just after it has stored many values of 1 MiB.

TEST_CONTROL=1 stores the same number of bytes as values of 16 KiB.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

TOTAL_MIB, CLIENT_COUNT = int(os.environ.get("TOTAL_MIB", 1000)), int(os.environ.get("CLIENT_COUNT", 4))
VALUE_BYTES = 16 << 10 if os.environ.get("TEST_CONTROL") else 1 << 20
READ_DURATION_S, MAX_RSS_MIB = 25, 200


def make_report():
    line = make_random_text(200).replace("\\", "-") + " "
    return (line * (VALUE_BYTES // len(line) + 1))[:VALUE_BYTES]


def read_pages():
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError, http.client.HTTPException):
            tablet.send("GET", f"/v1/kv?prefix=report/&start_after=report/{random.getrandbits(40):010x}&limit=3")
        time.sleep(0.3)


relay = start_relays(1)[0]
tablet = Node("tablet", peers=[relay], memory_limit_bytes=TABLET_MEMORY_BYTES)
wait_for_convergence([relay, tablet])
for _ in range(TOTAL_MIB):
    operations = [{"key": f"report/{random.getrandbits(40):010x}", "value": make_report()} for _ in range((1 << 20) // VALUE_BYTES)]
    relay.call("POST", "/v1/batch", json.dumps({"operations": operations}).encode())
wait_for_convergence([relay, tablet])
peak_mib = tablet.get_peak_rss_mib()
log_message(f"peak RSS before the reads: {peak_mib:.0f} MiB")

deadline = time.monotonic() + READ_DURATION_S
for _ in range(CLIENT_COUNT):
    threading.Thread(target=read_pages, daemon=True).start()
while time.monotonic() < deadline and tablet.process.poll() is None:
    with contextlib.suppress(OSError, StopIteration):
        peak_mib = tablet.get_peak_rss_mib()
    time.sleep(0.02)
log_message(f"peak RSS {peak_mib:.0f} MiB, exit code {tablet.process.poll()}, OOM kills {count_oom_kills(tablet)}")
failures = []
if tablet.process.poll() is not None:
    failures.append(f"the tablet has exited with {tablet.process.poll()}, after {count_oom_kills(tablet)} OOM kills at 256 MiB")
elif peak_mib >= MAX_RSS_MIB:
    failures.append(f"the peak RSS is {peak_mib:.0f} MiB, expected less than {MAX_RSS_MIB}")
finish_check(failures)
