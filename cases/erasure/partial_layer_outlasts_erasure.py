#!/usr/bin/env python3
"""A tablet with --retention-age loses its relay during a download of layers, and gets those blocks and a later delete from a neighbour.
The neighbour leaves, and the tablet's wall clock advances by an hour, as in a suspension.

Expected: the deleted value is in none of the tablet's files, or its status has erasure_overdue.
TEST_CONTROL=1 keeps the tablet from the relay, so it starts no download.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from clocks import create_clock_launcher, set_clock_offset

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"


def list_files_with_marker() -> list[str]:
    names = []
    for path in glob.glob(f"{tablet.data_directory}/**", recursive=True):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError), open(path, "rb") as file:
            if marker in file.read():
                names.append(os.path.relpath(path, tablet.data_directory))
    return names


def write_orders(count: int) -> None:
    relay.import_chain(generate_orders(count, 1, key_count=10000))
    wait_for_layers(relay)


relay, personal_data = start_relays(1)[0], os.urandom(2000)
marker, tablet_link, neighbour_link = personal_data[1000:1032], Link(relay), Link(relay)
tablet = Node("tablet", peers=[tablet_link], flags=["--retention-age", "8s"], binary=create_clock_launcher(0))
neighbour = Node("neighbour", peers=[neighbour_link], flags=["--snapshot-min-bytes", "-1"])
write_orders(6000)
wait_for_convergence([relay, tablet, neighbour])
stop_node(tablet)
write_orders(6000)
relay.call("PUT", "/v1/kv/customer", personal_data)
write_orders(60000)

tablet_link.rate = 60_000
tablet_link.set_enabled(not IS_CONTROL)
tablet.start()
if not IS_CONTROL:
    wait_until(lambda: list_files_with_marker() and tablet.get_status()["snapshot_bytes"] > 60_000, 60, "set-up: the first bytes of the layers")
    tablet_link.set_enabled(False)
    require(tablet.get("customer")[0] == 404, "set-up: the download has ended")

relay.delete("customer")
wait_for_convergence([relay, neighbour])
stop_node(neighbour)
neighbour.peers = [tablet.port]
neighbour.start()
wait_for_convergence([tablet, neighbour])
stop_node(neighbour)
wait_until(lambda: all(name.startswith("layers/") for name in list_files_with_marker()), 60, "set-up: the erasure of the log")

set_clock_offset(tablet, 3600)
# The step makes an erasure that is in progress overdue for a moment, so only the last status counts.
is_right = poll_until(lambda: not list_files_with_marker(), 20, 1) is not None or tablet.get_status()["erasure_overdue"]
log_message(describe_node(tablet))
finish_check([] if is_right else [f"the deleted value is still in {list_files_with_marker()}, without erasure_overdue"])
