#!/usr/bin/env python3
"""After one flipped bit in FORMAT, or one bad sector in each copy of index/CATALOG, a tablet must start and upload its offline write.

A symbolic link to /proc/self/mem stands in for the bad sector: each read at offset 0 fails with EIO until the file is replaced.
TEST_CONTROL=1 damages nothing.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *


def flip_bit(path):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, 3)[0] ^ 4]), 3)


def make_unreadable(path):
    for copy_path in (path, f"{path}.copy"):
        os.remove(copy_path)
        os.symlink("/proc/self/mem", copy_path)


def try_start(node):
    try:
        node.start()
        return True
    except SystemExit as error:
        if str(error) == "terminated":
            raise
        return False


relay, failures = start_relays(1)[0], []
for index, (file_name, damage_file) in enumerate([("FORMAT", flip_bit), ("index/CATALOG", make_unreadable)]):
    link = Link(relay)
    tablet = Node(f"tablet-{index}", peers=[link])
    wait_for_convergence([relay, tablet])
    link.set_enabled(False)
    tablet.put(tablet.name, "completed")
    stop_node(tablet)
    require(os.path.exists(path := f"{tablet.data_directory}/{file_name}"), f"set-up: {file_name} does not exist")
    if not os.environ.get("TEST_CONTROL"):
        damage_file(path)
    link.set_enabled(True)
    if not try_start(tablet):
        failures.append(f"with damage in {file_name}, the tablet does not start: {read_log(tablet).splitlines()[-1].replace(WORK_DIRECTORY, '')}")
    elif poll_until(lambda: relay.get(tablet.name) == (200, "completed"), 60) is None:
        failures.append(f"with damage in {file_name}, the offline write has not reached the relay after 60 s")
finish_check(failures)
