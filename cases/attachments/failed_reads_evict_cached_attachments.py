#!/usr/bin/env python3
"""A technician reads a manual of 1 MB, so that it is cached, and goes offline. There the app tries to show 6 videos of 90 MiB that the tablet
has never fetched, and each read fails with "unavailable".

Expected: the manual can still be read, since the cache holds 1 MB of its 512 MiB. TEST_CONTROL=1 leaves out the failed reads.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"


@contextlib.contextmanager
def set_up_phase():
    """Prefixes the message of any failure within the block with "set-up:"."""
    try:
        yield
    except SystemExit as error:
        sys.exit(f"set-up: {error}")


MANUAL, VIDEO_KEYS = os.urandom(1 << 20), [f"orders/{number}/video.mp4" for number in range(6)]

with set_up_phase():
    relay, = start_relays(1)
    tablet = Node("van-1", peers=[relay])
    relay.call("PUT", "/v1/attachments/manuals/pump.pdf", MANUAL)
    for number, key in enumerate(VIDEO_KEYS):
        relay.call("PUT", f"/v1/attachments/{key}", bytes([number + 1]) * (90 << 20))
    wait_for_convergence([relay, tablet])
    require(tablet.send("GET", "/v1/attachments/manuals/pump.pdf")[:2] == (200, MANUAL), "the manual cannot be read online")
    stop_node(relay)
    require(tablet.send("GET", "/v1/attachments/manuals/pump.pdf")[:2] == (200, MANUAL), "the manual is not cached")
    for key in [] if IS_CONTROL else VIDEO_KEYS:
        require(tablet.send("GET", f"/v1/attachments/{key}")[0] == 503, "a video is available offline")

status, content, _ = tablet.send("GET", "/v1/attachments/manuals/pump.pdf")
print(f"the cache takes {measure_disk_mib(f'{tablet.data_directory}/attachments')} MiB; observed status {status} for the cached manual, expected 200")
sys.exit(0 if (status, content) == (200, MANUAL) else 1)
