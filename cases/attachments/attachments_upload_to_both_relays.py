#!/usr/bin/env python3
"""A tablet must upload each attachment once: it offers the content to one relay, and the relays copy it among themselves.

A tablet takes 20 photos of 500 kB offline, and then connects to its two relays. No connection is cut.
Expected: until nothing is pinned, it sends at most 1.2 times their bytes.
TEST_CONTROL=1 lets it reach only one of the two relays.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from documents import set_sync_mode
from uploads import Uplink

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))
PHOTO_COUNT, PHOTO_BYTES, RATE_BYTES_PER_S, MAX_COPIES = 20, 500_000, 400_000, 1.2


def is_unpinned(node):
    return not node.get_status().get("pinned_attachment_bytes")


relays = start_relays(2)
links = [Uplink(relay, rate_bytes_per_s=RATE_BYTES_PER_S) for relay in relays[:1 if IS_CONTROL else 2]]
tablet = Node("tablet", peers=links)
wait_for_convergence([*relays, tablet])
tablet.call("PUT", "/v1/attachments/orders/0/signature", b"x")
require(poll_until(lambda: is_unpinned(tablet), 60) is not None, "set-up: the first attachment was not uploaded")

set_sync_mode([tablet], "off")
for index in range(PHOTO_COUNT):
    tablet.call("PUT", f"/v1/attachments/orders/1/{index}.jpg", os.urandom(PHOTO_BYTES))
start_counts = [link.byte_count for link in links]
set_sync_mode([tablet], "full")
require(poll_until(lambda: is_unpinned(tablet), 120) is not None, "set-up: the photos were not uploaded")
sent_counts = [link.byte_count - start_count for link, start_count in zip(links, start_counts)]
copies = sum(sent_counts) / (PHOTO_COUNT * PHOTO_BYTES)
summary = f"the tablet sent {sent_counts} bytes to its relays, which is {copies:.2f} copies of the photos, expected at most {MAX_COPIES}"
log_message(summary)
finish_check([] if copies <= MAX_COPIES else [summary])
