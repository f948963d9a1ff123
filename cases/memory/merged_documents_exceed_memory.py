#!/usr/bin/env python3
"""A tablet must stay under 200 MiB whatever its API clients do.

Devices patch two documents concurrently, each with many short members of its own. Clients then read and scan them on a tablet.
TEST_CONTROL=1 uses documents of the same size with one long member per device.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))


def set_sync_mode(node, mode):
    node.call("PUT", "/v1/sync-mode", json.dumps({"mode": mode}).encode())
    time.sleep(0.3)


def patch_document(node, key, members, query=""):
    node.call("PATCH", f"/v1/documents/{key}{query}", json.dumps(members).encode())
    time.sleep(0.02)


relay, = start_relays(1)
writers = [Node(f"writer-{index}", peers=[relay]) for index in range(12)]
tablet = Node("tablet", peers=[relay])
nodes = [relay, tablet, *writers]
wait_for_convergence(nodes)
alphabet = [chr(code) for code in range(35, 127) if code != 92]
names = ("".join(letters) for letters in itertools.product(alphabet, repeat=3))
for writer in writers:
    set_sync_mode(writer, "off")
    members = {writer.name: "x" * 280_000} if IS_CONTROL else dict.fromkeys(itertools.islice(names, 37_000), 1)
    for key in ("a", "b"):
        patch_document(writer, key, members)
for writer in writers:
    set_sync_mode(writer, "full")
wait_for_convergence(nodes)
deadline, statuses = time.monotonic() + 12, set()


def read_documents(path):
    while time.monotonic() < deadline:
        statuses.add(tablet.send("GET", path)[0])


threads = [threading.Thread(target=read_documents, args=(path,)) for path in ["/v1/documents/a", "/v1/documents/b", *["/v1/documents"] * 6] * 2]
for thread in threads:
    thread.start()
for thread in threads:
    thread.join()
peak_mib = tablet.get_peak_rss_mib()
print(f"peak RSS {peak_mib:.0f} MiB, statuses {statuses}")
finish_check([] if peak_mib < 200 else [f"the tablet used {peak_mib:.0f} MiB, limit 200"])
