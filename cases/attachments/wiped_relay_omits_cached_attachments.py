#!/usr/bin/env python3
"""A tablet writes 6,000 small attachments, and keeps all in its cache. The only relay is wiped and started again, and the tablet stays
connected to it for 60 s after "status --until-current" has succeeded on both. The tablet is then switched off.

Expected: the relay serves every attachment, since "it takes what the tablets still have in their caches" (docs/attachments.md).
TEST_CONTROL=1 writes 3,000 attachments.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"


@contextlib.contextmanager
def set_up_phase():
    """Prefixes the message of any failure within the block with "set-up:"."""
    try:
        yield
    except SystemExit as error:
        sys.exit(f"set-up: {error}")


from concurrent.futures import ThreadPoolExecutor

PHOTOS = {f"orders/{number:05d}/signature.png": os.urandom(500) for number in range(3000 if IS_CONTROL else 6000)}


def count_files(node):
    return len(glob.glob(f"{node.data_directory}/attachments/*-500"))


with set_up_phase():
    set_up()
    mount_point = mount_tmpfs("disk", 1024)  # It only saves the time of 30,000 fsyncs.
    relay = Node("relay-0", "relay", initialize=True, data_directory=f"{mount_point}/relay-0")
    tablet = Node("van-1", peers=[relay], data_directory=f"{mount_point}/van-1")
    wait_for_convergence([relay, tablet])
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda key: tablet.call("PUT", f"/v1/attachments/{key}", PHOTOS[key]), PHOTOS))
    run_cli("status", "--data", tablet.data_directory, "--until-current")
    require(count_files(tablet) == len(PHOTOS), "the tablet's cache lacks a file")
    wipe_node(relay)
    relay.start()
    wait_for_convergence([relay, tablet])
    for node in (tablet, relay):
        run_cli("status", "--data", node.data_directory, "--until-current")
    log_message("--until-current has succeeded, and the relay has", count_files(relay), "files")

poll_until(lambda: count_files(relay) == len(PHOTOS), 60, 1)
health, file_count = relay.get_status()["health"]["code"], count_files(relay)
stop_node(tablet)
with ThreadPoolExecutor(20) as pool:
    sample = list(PHOTOS)[::len(PHOTOS) // 100]
    unreadable_count = sum(pool.map(lambda key: relay.send("GET", f"/v1/attachments/{key}")[:2] != (200, PHOTOS[key]), sample))
print(f"the relay is {health} with {file_count} of {len(PHOTOS)} files; observed {unreadable_count} of {len(sample)} sampled attachments unavailable, expected 0")
sys.exit(1 if unreadable_count else 0)
