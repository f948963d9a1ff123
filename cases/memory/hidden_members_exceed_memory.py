#!/usr/bin/env python3
"""A tablet must stay under 200 MiB whatever its API clients do, and must start again with the data that it has.

Four offline devices each patch a member of their own into one document: an object of small objects, of under 1 MiB. A fifth device
removes those members a moment later, also offline, and so wins. The merged document is {"id":1}, and is within the 4 MiB of a merge.
A tablet with 256 MiB and an index on the prefix receives the five patches, and is started again if it dies. One client then reads the key.
Expected: the tablet stays under 200 MiB and answers the read, with the document or with a refusal.
TEST_CONTROL=1 lets the fifth device patch another member, so that the merged document has all 4 MB.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from documents import set_sync_mode

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))
WRITER_COUNT, GROUP_COUNT, LIMIT_MIB = 4, 6000, 200


def patch_document(node, members):
    node.call("PATCH", "/v1/documents/orders/1", json.dumps(members, separators=(",", ":")).encode())


def read_document(node):
    """Returns the HTTP status, or None if the connection fails."""
    with contextlib.suppress(OSError, http.client.HTTPException):
        return node.send("GET", "/v1/kv/orders/1")[0]


def has_died(node, timeout_s):
    return poll_until(lambda: node.process.poll() is not None, timeout_s) is not None


relay, = start_relays(1)
writers = [Node(f"writer-{index}", peers=[relay]) for index in range(WRITER_COUNT + 1)]
tablet = Node("tablet", peers=[relay], flags=["--index", "jobs:orders/:/id"], memory_limit_bytes=TABLET_MEMORY_BYTES)
relay.put("orders/1", '{"id":1}')
wait_for_convergence([relay, tablet, *writers])
set_sync_mode([tablet, *writers], "off")
readings = {str(number): dict.fromkeys("abcdefghijklmnopqrstuvwxyz", 1) for number in range(GROUP_COUNT)}
for writer in writers[:-1]:
    patch_document(writer, {writer.name: readings})
time.sleep(0.05)
patch_document(writers[-1], {"status": "closed"} if IS_CONTROL else {writer.name: None for writer in writers[:-1]})
set_sync_mode(writers, "full")
wait_for_convergence([relay, *writers])
set_sync_mode([tablet], "full")

start_count = 1
while has_died(tablet, 12) and start_count < 3:
    log_message(f"without any read, run {start_count} ended with {tablet.process.returncode}")
    start_count += 1
    tablet.start()
status = None
if tablet.process.poll() is None:
    require(poll_until(lambda: has_converged([relay, tablet]), 60) is not None, "set-up: the tablet did not receive the patches")
    status = read_document(tablet)
if kill_count := count_oom_kills(tablet):
    finish_check([f"the tablet was killed for memory in {kill_count} of {start_count} runs with 256 MiB, expected under {LIMIT_MIB} MiB"])
peak_mib = tablet.get_peak_rss_mib()
log_message(f"peak RSS {peak_mib:.0f} MiB, status {status}")
finish_check([] if peak_mib < LIMIT_MIB and status else [f"the tablet used {peak_mib:.0f} MiB and answered {status}, expected under {LIMIT_MIB} MiB"])
