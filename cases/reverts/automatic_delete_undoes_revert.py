#!/usr/bin/env python3
"""A faulty device deletes two orders, and the tombstones are purged. Their author, a damaged tablet, has meanwhile reissued its writes offline.
It uploads them, and catches up later. The operator reverts the faulty deletes, one before that catch-up and one after it. Both orders must end with their values.

Observed: the first revert reports `unchanged`, and the tablet then deletes the order. The second takes the tablet's automatic delete for an edit.
TEST_CONTROL=1 keeps the tombstones.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
KEYS = ["orders/1", "orders/2"]


def revert_key(key: str) -> str:
    return relay.call("POST", f"/v1/revert?author=faulty&since=1h&prefix={key}")["outcome"]


relay, = start_relays(1, flags=[] if IS_CONTROL else ["--tombstone-retention", "2s"])
link = Link(relay)
tablet, faulty = Node("tablet", peers=[link]), Node("faulty", peers=[relay])
nodes = [relay, tablet, faulty]
wait_for_convergence(nodes)
photo = os.urandom(300_000)  # A small record has a second copy.
relay.call("PUT", "/v1/kv/photo", photo)
wait_for_convergence(nodes)
for key in KEYS:
    tablet.put(key, "done")
wait_for_convergence(nodes)
link.set_enabled(False)
tablet.put("notes/1", "unsent")
time.sleep(3)
tablet.kill()
require(damage_marker(tablet, photo[700:732]) == 1, "set-up: the log does not have the relay's block")
tablet.start()
log_message(describe_node(tablet))
if tablet.get_status()["state"] != "ready":
    run_cli("force-ready", "--data", tablet.data_directory)
run_cli("drop-staged", "--data", tablet.data_directory)
require(tablet.get("notes/1")[0] == 200 and "were written again" in read_log(tablet), "set-up: the tablet has reissued nothing")

for key in KEYS:
    faulty.delete(key)
wait_for_convergence([relay, faulty])
if not IS_CONTROL:
    require(poll_until(lambda: all("ETag" not in relay.send("GET", f"/v1/kv/{key}")[2] for key in KEYS), 90) is not None, "set-up: no purge")
tablet.call("PUT", "/v1/sync-mode", b'{"mode":"upload_only"}')
link.set_enabled(True)
tablet.call("POST", "/v1/network-changed")
require(poll_until(lambda: relay.get("notes/1")[0] == 200, 60) is not None, "set-up: no upload")
outcomes = [revert_key(KEYS[0])]
require(relay.get(KEYS[0])[1] == "done", "set-up: the order has no value after the revert")
tablet.call("PUT", "/v1/sync-mode", b'{"mode":"full"}')
wait_for_convergence(nodes)
poll_until(lambda: relay.get(KEYS[0])[0] == 404, 20)
outcomes.append(revert_key(KEYS[1]))
finish_check([f"the revert reported {outcome!r} for {key}, and a read then returns {relay.get(key)}, expected 'done'"
              for key, outcome in zip(KEYS, outcomes) if relay.get(key)[1] != "done"])
