#!/usr/bin/env python3
"""A tablet must stay under 200 MiB whatever its API clients do.

Nine offline devices each patch the same 1,000 small documents. Clients hold 600 watches on a tablet with 256 MiB, within the limit of 640,
and read all that they get. The tablet then receives those patches, and one more write.
Expected: the tablet stays under 200 MiB, and each watch gets that write or ends.
TEST_CONTROL=1 watches the raw values, which are not merged.
"""
import os, selectors, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from documents import set_sync_mode

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))
WATCH_COUNT, WRITER_COUNT, DOCUMENT_COUNT, LIMIT_MIB = 600, 9, 1000, 200

relay, = start_relays(1)
writers = [Node(f"writer-{index}", peers=[relay]) for index in range(WRITER_COUNT)]
tablet = Node("tablet", peers=[relay], memory_limit_bytes=TABLET_MEMORY_BYTES)
wait_for_convergence([relay, tablet, *writers])
set_sync_mode([tablet, *writers], "off")
for writer in reversed(writers):
    operations = [{"key": f"stock/{number:06d}", "patch": {}, "add": {"/count": -1}} for number in range(DOCUMENT_COUNT)]
    writer.call("POST", "/v1/batch", json.dumps({"operations": operations}).encode())
set_sync_mode(writers, "full")
wait_for_convergence([relay, *writers])
relay.put("stock/last", "x")
selector = selectors.DefaultSelector()
for _ in range(WATCH_COUNT):
    connection = open_unread_request(tablet, f"/v1/watch?prefix=stock/&raw={str(IS_CONTROL).lower()}")
    require(b" 200 " in connection.recv(4096), "set-up: a watch was refused")
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
    selector.register(connection, selectors.EVENT_READ, bytearray())
log_message(f"peak RSS with {WATCH_COUNT} watches: {tablet.get_peak_rss_mib():.0f} MiB")
set_sync_mode([tablet], "full")

deadline, peak_mib = time.monotonic() + 200, 0
while selector.get_map() and time.monotonic() < deadline and tablet.process.poll() is None and peak_mib < LIMIT_MIB:
    with contextlib.suppress(OSError, StopIteration):
        peak_mib = tablet.get_peak_rss_mib()
    time.sleep(0.05)
    for key, _ in selector.select(0.1):
        data = b""
        with contextlib.suppress(OSError):
            data = key.fileobj.recv(1 << 20)
        key.data[:] = key.data[-20:] + data
        if not data or b"stock/last" in key.data:
            selector.unregister(key.fileobj)
if count_oom_kills(tablet):
    finish_check([f"the tablet was killed at 256 MiB with {WATCH_COUNT} watches, expected under {LIMIT_MIB} MiB"])
log_message(f"peak RSS {peak_mib:.0f} MiB, {len(selector.get_map())} watches are still behind")
finish_check([] if peak_mib < LIMIT_MIB else [f"the tablet used {peak_mib:.0f} MiB, expected under {LIMIT_MIB} MiB"])
