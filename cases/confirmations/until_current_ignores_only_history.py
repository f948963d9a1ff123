#!/usr/bin/env python3
"""The successor of the only relay starts from a tablet's backup, and fetches the pruned history over a link of 500 kB/s.
"dagkv status --until-current" on the old relay must not succeed before the successor has that history, since the old relay is then wiped.
TEST_CONTROL=1 starts the successor on an empty directory."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

is_control = os.environ.get("TEST_CONTROL") == "1"
old_relay, = start_relays(1)
write_overwrites(old_relay, 20 << 20)
tablet = Node("tablet", peers=[old_relay])
wait_for_convergence([old_relay, tablet])
require(tablet.get_status()["pruned_blocks"] > 0, "set-up: the tablet has not joined by snapshot")

successor = Node("successor", "relay", peers=[Link(old_relay, rate_bytes_per_s=500_000)], autostart=False)
if not is_control:
    run_cli("backup", "--data", tablet.data_directory, f"{WORK_DIRECTORY}/tablet.tar")
    run_cli("restore", "--data", successor.data_directory, f"{WORK_DIRECTORY}/tablet.tar")
successor.start()
wait_for_convergence([old_relay, successor], 100)
block_count = old_relay.get_status()["merged_blocks"]

output = run_cli("status", "--until-current", "--timeout", "110s", "--data", old_relay.data_directory)
wipe_node(old_relay)
stop_node(successor)
successor.peers = [tablet.port]
successor.start()
if poll_until(lambda: not successor.get_status()["history_incomplete"], 30) is None:
    log_message(describe_node(successor))
    finish_check([f"--until-current printed {output.splitlines()[0]!r}, but after the wipe {successor.get_status()['pruned_blocks']} of {block_count} "
                  f"blocks are on no device, and the history export answers {successor.send('GET', '/v1/history')[0]}"])
