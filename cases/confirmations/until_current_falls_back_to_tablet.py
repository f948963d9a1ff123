#!/usr/bin/env python3
"""The successor of the only relay fetches the history from it, and their connection is cut once during "dagkv status --until-current" on the old relay.
The command must not succeed on the answer of a pruned tablet before the successor has that history, since the old relay is then wiped.
TEST_CONTROL=1 cuts no connection."""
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

link = Link(old_relay, rate_bytes_per_s=500_000)
successor = Node("successor", "relay", peers=[link], autostart=False)
run_cli("backup", "--data", tablet.data_directory, f"{WORK_DIRECTORY}/tablet.tar")
run_cli("restore", "--data", successor.data_directory, f"{WORK_DIRECTORY}/tablet.tar")
successor.start()
wait_for_convergence([old_relay, successor], 100)
block_count = old_relay.get_status()["merged_blocks"]

if not is_control:
    threading.Timer(5, link.set_enabled, [False]).start()
    threading.Timer(6, link.set_enabled, [True]).start()
output = run_cli("status", "--until-current", "--timeout", "110s", "--data", old_relay.data_directory)
log_message(output)
wipe_node(old_relay)
stop_node(successor)
successor.peers = [tablet.port]
successor.start()
if poll_until(lambda: not successor.get_status()["history_incomplete"], 30) is None:
    log_message(describe_node(successor))
    finish_check([f"--until-current printed {output.splitlines()[0]!r}, but after the wipe {successor.get_status()['pruned_blocks']} of {block_count} "
                  f"blocks are on no device, and the history export answers {successor.send('GET', '/v1/history')[0]}"])
