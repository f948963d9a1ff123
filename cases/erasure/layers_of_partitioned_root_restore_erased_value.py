#!/usr/bin/env python3
"""Two relays have --retention-age 24h. While they are split, a tablet deletes a key at one of them, which erases the value a day later.
The other relay has more writes, so its layers win after the split, and the first relay copies them.

Expected: 30 hours and 10 minutes after it has merged the delete, no file of that relay has the value, or its status has erasure_overdue (retention.md).
Steps of all wall clocks stand for the hours. TEST_CONTROL=1 leaves the split out.
"""
import glob, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from clocks import create_clock_launcher, set_clock_offset
from faults import *

IS_CONTROL, FLAGS, PERSONAL_DATA = os.environ.get("TEST_CONTROL") == "1", ["--retention-age", "24h"], os.urandom(2000)


def list_files_with_value() -> list[str]:
    names = []
    for path in glob.glob(f"{depot.data_directory}/**", recursive=True):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError), open(path, "rb") as file:
            if PERSONAL_DATA[1000:1032] in file.read():
                names.append(os.path.relpath(path, depot.data_directory))
    return names


def advance_clocks(end_hour: int) -> None:
    """Steps one hour at a time, with a write on each side, and leaves each relay one round of its maintenance."""
    global hour
    for hour in range(hour + 1, end_hour + 1):
        for node in (root, depot, tablet):
            set_clock_offset(node, hour * 3600)
        root.put("status/root", str(hour))
        tablet.call("PUT", "/v1/kv/status/tablet?wait=relay", str(hour).encode())
        time.sleep(1.1)


set_up()
hour, launcher = 0, create_clock_launcher(0)
root = Node("root", "relay", initialize=True, flags=FLAGS, binary=launcher)
link = Link(root)
depot = Node("depot", "relay", peers=[link], flags=FLAGS, binary=launcher)
tablet = Node("tablet", peers=[depot], flags=FLAGS, binary=launcher)
root.call("PUT", "/v1/kv/customer", PERSONAL_DATA)
root.import_chain(generate_orders(5000, 1))
wait_for_convergence([root, depot, tablet])
wait_for_layers(depot)

link.set_enabled(IS_CONTROL)
tablet.call("DELETE", "/v1/kv/customer?wait=relay")
advance_clocks(20)
root.import_chain(generate_orders(10000, 2))
advance_clocks(29)
wait_until(lambda: not list_files_with_value(), 60, "set-up: the erasure on the depot", 0.5)
log_message("the depot has erased the value")

link.set_enabled(True)
depot.call("POST", "/v1/network-changed")
wait_for_convergence([root, depot, tablet])
wait_for_layers(depot)
advance_clocks(36)
poll_until(lambda: not list_files_with_value() or depot.get_status().get("erasure_overdue"), 15, 1)
names = [] if depot.get_status().get("erasure_overdue") else list_files_with_value()
finish_check([f"36 hours after the delete, the value is in {names} again, and the health is {depot.get_status()['health']}"] if names else [])
