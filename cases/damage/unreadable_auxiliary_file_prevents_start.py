#!/usr/bin/env python3
"""A bad sector in a file that peers can supply again must not stop a tablet from starting and uploading its offline write.

A symbolic link to /proc/self/mem stands in for the bad sector: each read at offset 0 fails with EIO until the file is replaced.
TEST_CONTROL=1 damages nothing.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
import glob


def try_start(node):
    try:
        node.start()
        return True
    except SystemExit as error:
        if str(error) == "terminated":
            raise
        return False


def find_files(node, pattern):
    return glob.glob(f"{node.data_directory}/**/{pattern}", recursive=True)


relay, failures = start_relays(1, flags=["--retention-bytes", str(32 << 20)])[0], []
stolen = Node("stolen", autostart=False)
run_cli("fleet", "revoke", CA_DIRECTORY, "--name", stolen.name, "--api", f"127.0.0.1:{relay.api_port}")
for index, pattern in enumerate(["revocations.0", "snapshot/progress"]):
    link = Link(relay)
    # Without layers, and behind a relay that has pruned, the download is always by key ranges.
    tablet = Node(f"tablet-{index}", peers=[link], flags=["--snapshot-min-bytes", "-1"])
    wait_for_convergence([relay, tablet])
    if pattern.startswith("snapshot"):
        stop_node(tablet)
        write_overwrites(relay, 48 << 20, key_count=128)
        wait_until(lambda: relay.get_status()["pruned_blocks"] > 10, 60, "set-up: the relay prunes")
        link.rate = 500_000
        tablet.start()
    wait_until(lambda: find_files(tablet, pattern), 30, f"set-up: the tablet saves {pattern}")
    link.set_enabled(False)
    tablet.put(tablet.name, "completed")
    stop_node(tablet)
    if not os.environ.get("TEST_CONTROL"):
        os.remove(path := find_files(tablet, pattern)[0])
        os.symlink("/proc/self/mem", path)
    link.rate = None
    link.set_enabled(True)
    if not try_start(tablet):
        failures.append(f"with a bad sector in {pattern}, the tablet does not start: {read_log(tablet).splitlines()[-1].replace(WORK_DIRECTORY, '')}")
    elif poll_until(lambda: relay.get(tablet.name) == (200, "completed"), 60) is None:
        failures.append(f"with a bad sector in {pattern}, the offline write has not reached the relay after 60 s")
finish_check(failures)
