#!/usr/bin/env python3
"""A wiped tablet has the only copy of own writes that drop-staged has carried. One bit flips in an unrelated part of its index, which it rebuilds.
The writes must still be readable.

TEST_CONTROL=1 leaves out the damage.
"""
import glob, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *


def flip_bit_in_index() -> None:
    """Damages the middle of the largest index table."""
    with open(max(glob.glob(f"{tablet.data_directory}/index/*.sst"), key=os.path.getsize), "r+b") as file:
        content = file.read()
        os.pwrite(file.fileno(), bytes([content[len(content) // 2] ^ 1]), len(content) // 2)


set_up()
relay = Node("relay", "relay", initialize=True, flags=["--snapshot-min-bytes", str(1 << 40)])
tablet = Node("tablet", peers=[relay])
wait_for_convergence([relay, tablet])
blocks = [tablet.put(f"orders/{index}", "done")["block"] for index in range(3)]
wait_for_convergence([relay, tablet])
wipe_node(tablet)
relay.set_faults(withhold=blocks[:1], mode="error")
tablet.start()
require(poll_until(lambda: tablet.get_status()["staged_blocks"] == 2, 60) is not None, "set-up: the tablet has not staged its writes")
stop_node(relay)
tablet.call("POST", "/v1/force-ready")
tablet.call("DELETE", "/v1/staged")
tablet.import_chain(generate_orders(20000, 1))
write_overwrites(tablet, 40 << 20)
require(poll_until(lambda: glob.glob(f"{tablet.data_directory}/index/*.sst"), 60) is not None, "set-up: the tablet has made no checkpoint")
stop_node(tablet)
if not os.environ.get("TEST_CONTROL"):
    flip_bit_in_index()
tablet.start()
require(not tablet.get_counter("index_rebuilds"), "set-up: the tablet has rebuilt its index at its start")
tablet.send("POST", "/v1/verify")
if not os.environ.get("TEST_CONTROL"):
    require(poll_until(lambda: tablet.get_counter("index_rebuilds") and tablet.send("GET", "/v1/kv/churn/000000")[0] == 200, 90) is not None, "set-up: the tablet has not rebuilt its index")
log_message(describe_node(tablet))
finish_check([f"{key} is not readable, and lost_blocks is {tablet.get_status().get('lost_blocks', 0)}"
              for key in ["orders/1", "orders/2"] if tablet.get(key)[0] != 200])
