#!/usr/bin/env python3
"""A relay with --retention-age is out of file descriptors for a moment, while a backup ends. A key is deleted afterwards.

Expected: the deleted value leaves the relay's files, or its status has erasure_overdue an hour later by its wall clock.
TEST_CONTROL=1 leaves the limit on descriptors as it is.
"""
import os, resource, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from clocks import create_clock_launcher, set_clock_offset


def list_files_with_marker() -> list[str]:
    names = []
    for path in glob.glob(f"{relay.data_directory}/**", recursive=True):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError), open(path, "rb") as file:
            if marker in file.read():
                names.append(os.path.relpath(path, relay.data_directory))
    return names


set_up()
relay = Node("relay", "relay", initialize=True, flags=["--retention-age", "8s"], binary=create_clock_launcher(0))
tablet = Node("tablet", peers=[relay])
personal_data = os.urandom(2000)
marker = personal_data[1000:1032]
relay.call("PUT", "/v1/kv/customer", personal_data)
write_overwrites(relay, 24 << 20, key_count=384)  # The archive must exceed the buffers of its socket.
wait_for_convergence([relay, tablet])

response = relay.open_response("GET", "/v1/backup")
require(response.status == 200 and response.read(1024), "set-up: the backup has not begun")
limits = resource.prlimit(relay.process.pid, resource.RLIMIT_NOFILE)
if os.environ.get("TEST_CONTROL") != "1":
    resource.prlimit(relay.process.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
with contextlib.suppress(http.client.IncompleteRead, ConnectionError):
    response.read()
resource.prlimit(relay.process.pid, resource.RLIMIT_NOFILE, limits)

wait_until(lambda: relay.send("DELETE", "/v1/kv/customer")[0] == 200, 30, "set-up: the delete")
wait_for_convergence([relay, tablet])
wait_until(lambda: all(name.startswith("links.tmp/") for name in list_files_with_marker()), 60, "set-up: the erasure of the store's files", 1)
set_clock_offset(relay, 3600)
# The step makes an erasure that is in progress overdue for a moment, so only the last status counts.
is_right = poll_until(lambda: not list_files_with_marker(), 20, 1) is not None or relay.get_status()["erasure_overdue"]
log_message(describe_node(relay))
finish_check([] if is_right else [f"the deleted value is still in {list_files_with_marker()}, without erasure_overdue"])
