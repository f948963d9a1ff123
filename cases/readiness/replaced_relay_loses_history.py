#!/usr/bin/env python3
"""A relay is replaced as the runbook says: it starts on an empty directory. Another relay has all history, is connected throughout
over 10 Mbit/s, and delivers it. A tablet that has taken a snapshot is connected too. "A relay takes blocks from any peer in reach
that has them", so the new relay must end with the whole history. Default settings, and no fault.

TEST_RESET=1 uses small blocks instead, and resets the connection between the relays once. TEST_CONTROL=1 stops the tablet first."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
IS_CONTROL, HAS_RESET = os.environ.get("TEST_CONTROL") == "1", os.environ.get("TEST_RESET") == "1"

set_up()
remote = Node("depot-a", "relay", initialize=True)
uplink = Link(remote)
replaced = Node("depot-b", "relay", peers=[uplink])
if HAS_RESET:
    remote.import_chain({"key": f"order/{index % 100}", "value": make_random_text(1000)} for index in range(40000))
else:
    write_overwrites(remote, 32 << 20)
wait_for_convergence([remote, replaced])
tablet = Node("tablet", peers=[replaced])
wait_for_convergence([remote, replaced, tablet])
require(tablet.get_status()["pruned_blocks"] > 0, "set-up: the tablet took no snapshot")
if IS_CONTROL:
    stop_node(tablet)

wipe_node(replaced)
uplink.rate = 1_250_000
replaced.start()
if HAS_RESET:
    time.sleep(10)
    uplink.set_enabled(False)
    uplink.set_enabled(True)
wait_for_convergence([remote, replaced], 120)
is_complete = poll_until(lambda: not replaced.get_status()["history_incomplete"], 60) is not None
for node in (remote, replaced):
    log_message(describe_node(node))
status = replaced.get_status()
finish_check([] if is_complete else [f"the replaced relay lacks {status['pruned_blocks']} of {status['merged_blocks']} blocks that a connected relay stores, "
                                     f"and its history export answers {replaced.send('GET', '/v1/history')[0]}, expected the whole history"])
