#!/usr/bin/env python3
"""A tablet runs without DAGKV_TOKEN, as deployed, and has an offline write. The sector of its file api-token goes bad.
A start creates that file by itself, so the tablet must start and upload its write.

TEST_CONTROL=1 damages nothing."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from failing_disk import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"

relay = start_relays(1)[0]
disk, link = FailingDisk(), Link(relay)
del ENVIRONMENT["DAGKV_TOKEN"]
tablet = Node("tablet", peers=[link], data_directory=f"{disk.mount_point}/tablet")
run_cli("status", "--until-current", "--data", tablet.data_directory)
link.set_enabled(False)
run_cli("put", "order/1", "done", "--data", tablet.data_directory)
stop_node(tablet)
if not IS_CONTROL:
    disk.add_bad_sector(f"{tablet.data_directory}/api-token", 0)
link.set_enabled(True)
if poll_until(lambda: tablet.start() is not None, 1) is None:
    finish_check([f"the tablet does not start: {read_log(tablet).splitlines()[-1].replace(WORK_DIRECTORY, '')}"])
is_uploaded = poll_until(lambda: relay.get("order/1") == (200, "done"), 60) is not None
finish_check([] if is_uploaded else ["the offline write has not reached the relay after 60 s"])
