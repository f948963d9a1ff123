#!/usr/bin/env python3
"""A wiped tablet has the only copy of 2 MiB of own staged writes. Its disk fills, and it finds a flipped bit in an unrelated part of its index.
It must export the writes while the disk is full, after the rebuild, and after a start without the catalog of the index.

TEST_CONTROL=1 leaves out the full disk and the loss of the catalog.
"""
import contextlib, glob, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

WRITE_COUNT = 32
failures: list[str] = []


def check_export(moment: str) -> None:
    poll_until(lambda: tablet.send("GET", "/v1/staged")[0] != 503, 20)
    status, content, _ = tablet.send("GET", "/v1/staged")
    if status != 200 or len(content.splitlines()) != WRITE_COUNT:
        failures.append(f"{moment}, the export has the status {status} and {len(content.splitlines())} lines, expected {WRITE_COUNT}")


def flip_bit_in_index() -> None:
    """Damages the middle of the largest table, which has copied values."""
    with open(max(glob.glob(f"{tablet.data_directory}/index/*.sst"), key=os.path.getsize), "r+b") as file:
        content = file.read()
        os.pwrite(file.fileno(), bytes([content[len(content) // 2] ^ 1]), len(content) // 2)


def has_value_table() -> bool:
    try:
        return any(os.path.getsize(path) > 3 << 20 for path in glob.glob(f"{tablet.data_directory}/index/[0-9]*.sst") if "-" not in os.path.basename(path))
    except FileNotFoundError:
        return False


def is_serving() -> bool:
    return tablet.send("GET", "/v1/kv/churn/000000")[0] == 200


set_up()
has_faults = not os.environ.get("TEST_CONTROL")
disk = mount_tmpfs("disk", 400)
relay = Node("relay", "relay", initialize=True, flags=["--snapshot-min-bytes", str(1 << 40)])
tablet = Node("tablet", peers=[relay], data_directory=disk + "/data")
wait_for_convergence([relay, tablet])
ancestor = tablet.put("ancestor", "done")["block"]
write_overwrites(tablet, 2 << 20, key_count=WRITE_COUNT, prefix="staged/")
wait_for_convergence([relay, tablet])
wipe_node(tablet)
relay.set_faults(withhold=[ancestor], mode="error")
tablet.start()
require(poll_until(lambda: tablet.get_status()["staged_blocks"] == WRITE_COUNT, 60) is not None, "set-up: the tablet has not staged its writes")
stop_node(relay)
tablet.call("POST", "/v1/force-ready")
write_overwrites(tablet, 40 << 20, key_count=640)
require(poll_until(has_value_table, 60) is not None, "set-up: the tablet has copied no values to its index")
stop_node(tablet)
flip_bit_in_index()
tablet.start()
check_export("before the rebuild")
require(not failures, "set-up: the damage is in a staged pack")
with open(f"{disk}/filler", "wb") as filler:
    # A refused write makes the tablet remove its value cache, which frees space again.
    while has_faults and (excess_bytes := shutil.disk_usage(disk).free - (1 << 20)) > 0:
        with contextlib.suppress(OSError):
            os.posix_fallocate(filler.fileno(), os.path.getsize(filler.name), excess_bytes)
        for _ in range(4):
            tablet.send("PUT", "/v1/kv/probe", b"x")
            time.sleep(0.5)
tablet.send("POST", "/v1/verify")
require(poll_until(lambda: tablet.get_counter("index_rebuilds") or "waits for disk space" in read_log(tablet) or "will be resumed" in read_log(tablet), 60) is not None,
        "set-up: the tablet has not found the damage")
log_message(read_log(tablet)[-400:])
check_export("on the full disk")
os.remove(f"{disk}/filler")
if poll_until(lambda: tablet.get_counter("index_rebuilds") and is_serving(), 90) is None:
    finish_check(["the tablet has not rebuilt its index once it had room"])
check_export("after the rebuild")
stop_node(tablet)
for path in glob.glob(f"{tablet.data_directory}/index/*") if has_faults else []:
    if not path.endswith(".sst"):
        os.remove(path)
tablet.start()
check_export("after the start without a catalog")
finish_check(failures)
