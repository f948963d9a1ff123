#!/usr/bin/env python3
"""Consumers read the change feed of a pruning relay with gaps=true, from cursors near its oldest block. No request may fail with `cursor_expired`,
which makes a mirror discard its content and ends `dagkv changes --follow --gaps`.

Observed: a request fails if a prune removes the pack that it is about to read, and succeeds when it is repeated. TEST_CONTROL=1 omits the retention.
"""
import collections, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
DURATION_S, RETENTION_S, CONSUMER_COUNT = 90, 2, 8
relay, = start_relays(1, flags=[] if IS_CONTROL else ["--retention-age", f"{RETENTION_S}s"])
tablet = Node("tablet", peers=[relay])  # The relay prunes only blocks that a peer has.
wait_for_convergence([relay, tablet])
stopped, faults = threading.Event(), []
cursors = collections.deque([(time.monotonic(), "now")])


def read_feeds():
    while not stopped.is_set():
        path = f"/v1/changes?gaps=true&limit=1&since={cursors[0][1]}"
        try:
            content = relay.send("GET", path)[1]
        except http.client.IncompleteRead as error:
            content = error.partial
        if b"cursor_expired" in content:
            faults.append(f"a feed with gaps=true failed with cursor_expired; its repetition returned {relay.send('GET', path)[0]}")
            stopped.set()


consumers = [threading.Thread(target=read_feeds, daemon=True) for _ in range(CONSUMER_COUNT)]
for consumer in consumers:
    consumer.start()
deadline = time.monotonic() + DURATION_S
while time.monotonic() < deadline and not stopped.wait(0.002):
    relay.put("orders/1", make_random_text(1000))
    cursors.append((time.monotonic(), relay.call("GET", "/v1/changes?since=now")["cursor"]))
    while cursors[0][0] < cursors[-1][0] - RETENTION_S - 0.05:
        cursors.popleft()
stopped.set()
for consumer in consumers:
    consumer.join()
require(IS_CONTROL or relay.get_status()["pruned_blocks"] > 0, "set-up: the relay has not pruned")
finish_check(faults[:1])
