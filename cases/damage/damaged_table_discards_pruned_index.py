#!/usr/bin/env python3
"""The only relay has pruned by --retention-age, so its index has the only copy of a confirmed write. One bit flips in a table without that value.
A start may fail, but must not delete the intact table that has the value.

Each such table is tried in turn, and repaired afterwards. TEST_CONTROL=1 flips no bit.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

VALUE = "7f3a9c1e5b8d20461fe9b7c3"  # No four bytes repeat, so a compressed table has it literally.


def list_value_files():
    return subprocess.run(["grep", "-rlsF", VALUE, "."], cwd=relay.data_directory, capture_output=True, text=True).stdout.split()


def flip_bit(path):
    with contextlib.suppress(FileNotFoundError), open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([file.read(1)[0] ^ (not os.environ.get("TEST_CONTROL"))]), 0)


relay = start_relays(1, flags=["--retention-age", "10s"])[0]
tablet = Node("tablet", peers=[relay])
wait_for_convergence([relay, tablet])
tablet.call("PUT", "/v1/kv/order/1?wait=relay", VALUE.encode())
# A node does not prune its own unconfirmed blocks, and the relay wrote the dataset's first block.
require(poll_until(lambda: relay.get_status()["unreplicated_blocks"] == 0, 60) is not None, "set-up: the tablet has not confirmed the relay's block")
wipe_node(tablet)
require(poll_until(lambda: {path.split("/")[1] for path in list_value_files()} == {"index"}, 60, 1) is not None, "set-up: the relay has not pruned the write")
time.sleep(3)
stop_node(relay)
for name in sorted(os.listdir(f"{relay.data_directory}/index"), reverse=True):
    if not name.endswith(".sst") or f"./index/{name}" in list_value_files():
        continue
    flip_bit(f"{relay.data_directory}/index/{name}")
    with contextlib.suppress(SystemExit):
        relay.start()
    stop_node(relay)
    if not list_value_files():
        log_message(read_log(relay)[-1000:])
        finish_check([f"after one flipped bit in {name}, a start has deleted the intact table with the only copy of order/1"])
    flip_bit(f"{relay.data_directory}/index/{name}")
relay.start()
finish_check([] if relay.get("order/1")[1] == VALUE else [f"a read of order/1 gives {relay.get('order/1')}"])
