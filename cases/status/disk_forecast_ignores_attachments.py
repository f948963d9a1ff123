#!/usr/bin/env python3
"""A relay with a disk of 1 GiB stores 200 MiB of photos within a minute. Even without further growth that day, under 4 days of disk are left.

Expected: the status has disk_filling and disk_days_left, which the alert DagkvDiskFilling needs. The control writes the same bytes as values."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"


def run_command(*arguments: str) -> subprocess.CompletedProcess:
    """Runs the CLI, and returns its result for any exit code."""
    return subprocess.run([BINARY, *arguments], env=ENVIRONMENT, capture_output=True, text=True, timeout=120)


set_up()
relay = Node("relay", "relay", initialize=True, data_directory=mount_tmpfs("disk", 1024) + "/relay")
time.sleep(3)  # The first measurement precedes the growth.
for index in range(200):
    relay.call("PUT", f"/v1/{'kv' if IS_CONTROL else 'attachments'}/orders/{index}/photo.jpg", os.urandom(1 << 20))
is_reported = poll_until(lambda: relay.get_status()["disk_filling"], 65) is not None
status = relay.get_status()
require(is_reported, f"with {status['disk_available_bytes'] >> 20} MiB free after 200 MiB of growth, disk_filling is false and disk_days_left is {status['disk_days_left']}; expected a warning")
print(f"disk_days_left is {status['disk_days_left']}")
