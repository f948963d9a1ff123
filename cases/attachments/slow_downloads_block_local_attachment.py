#!/usr/bin/env python3
"""Saving an attachment and reading a cached one are local calls, so they must not wait for the tablet's link.

An app requests a gallery of 40 photos over a link of 256 kbit/s, and the technician then saves a photo and opens an earlier one.
TEST_CONTROL=1 requests only 20 photos.
"""
import concurrent.futures, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

PHOTO_COUNT = 20 if os.environ.get("TEST_CONTROL") else 40
PHOTO_BYTES, LINK_BYTES_PER_S, TIMEOUT_S = 1_000_000, 32_000, 20


def download_photo(number: int) -> None:
    with contextlib.suppress(OSError, http.client.HTTPException):
        tablet.send("GET", f"/v1/attachments/gallery/{number}")


relay, = start_relays(1)
for photo_number in range(PHOTO_COUNT):
    relay.call("PUT", f"/v1/attachments/gallery/{photo_number}", os.urandom(PHOTO_BYTES))
link = Link(relay, LINK_BYTES_PER_S)
tablet = Node("tablet", peers=[link])
wait_for_convergence([relay, tablet])
tablet.call("PUT", "/v1/attachments/earlier", os.urandom(50_000))
start_bytes = link.byte_count
for photo_number in range(PHOTO_COUNT):
    threading.Thread(target=download_photo, args=(photo_number,), daemon=True).start()
wait_until(lambda: link.byte_count > start_bytes + 3 * LINK_BYTES_PER_S, 30, "set-up: the downloads")

pool = concurrent.futures.ThreadPoolExecutor()
calls = {"the write of an attachment": pool.submit(tablet.send, "PUT", "/v1/attachments/new", os.urandom(50_000)),
         "the read of a local attachment": pool.submit(tablet.send, "GET", "/v1/attachments/earlier")}
_, pending = concurrent.futures.wait(calls.values(), TIMEOUT_S)
failures = [f"{name} has no response after {TIMEOUT_S} s" if call in pending else f"{name} has returned {call.result()[0]}"
            for name, call in calls.items() if call in pending or call.result()[0] != 200]
tablet.kill()
finish_check(failures)
