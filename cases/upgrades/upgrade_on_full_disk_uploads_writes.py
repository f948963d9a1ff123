#!/usr/bin/env python3
"""A tablet of an earlier release has unsent writes and a disk without a free byte, so its migration fails.
It must still upload those writes, and must finish the migration and converge once space returns."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

KEY_COUNT = 200


def check_release(commit: str) -> list[str]:
    binary, ca_directory = build_release(commit), f"{WORK_DIRECTORY}/{commit}-ca"
    run_cli("fleet", "init", ca_directory, binary=binary)
    relay = Node(f"{commit}-relay", "relay", initialize=True, binary=binary, ca_directory=ca_directory)
    mount_point = mount_tmpfs(f"{commit}-disk", 300)
    tablet = Node(f"{commit}-tablet", peers=[relay], binary=binary, ca_directory=ca_directory, data_directory=f"{mount_point}/data")
    wait_for_convergence([relay, tablet])
    stop_node(relay)
    for index in range(KEY_COUNT):
        tablet.put(f"order/{index}", "open")
        tablet.put(f"order/{index}", "done")
    stop_node(tablet)
    with open(f"{mount_point}/filler", "ab", buffering=0) as filler, contextlib.suppress(OSError):
        while True:
            filler.write(bytes(1 << 20))
    for node in relay, tablet:
        node.binary = BINARY
        node.start()
    if poll_until(lambda: relay.get(f"order/{KEY_COUNT - 1}")[1] == "done", 60) is None:
        return [f"the full tablet has not uploaded its writes: {describe_node(tablet)}"]
    os.remove(f"{mount_point}/filler")
    relay.put("later", "x")
    if poll_until(lambda: has_converged([relay, tablet]) and tablet.get_status()["health"]["code"] == "current", 60) is None:
        return [f"the tablet is not current after space has returned: {describe_node(tablet)}"]
    return [f"{node.name} has conflicts, expected none" for node in (relay, tablet) if node.send("GET", "/v1/conflicts")[1]]


set_up()
finish_check([failure for commit in ("fbfa372", "caf0db8", "47eee03") for failure in check_release(commit)])
