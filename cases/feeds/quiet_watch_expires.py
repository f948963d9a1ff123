#!/usr/bin/env python3
"""A connected watch on a prefix without writes must survive a prune followed by a restart, since it missed nothing."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from fleet import *

ENVIRONMENT["DAGKV_RETENTION_BYTES"] = str(1 << 20)
set_up()
relay = Node("relay", "relay", initialize=True)
second_relay = Node("relay-2", "relay", peers=[relay])
tablet = Node("tablet", peers=[relay, second_relay])
nodes = [relay, second_relay, tablet]
wait_for_convergence(nodes)
output_path = f"{WORK_DIRECTORY}/watch.txt"
with open(output_path, "w") as output:
    watcher = subprocess.Popen([BINARY, "watch", "mine/", "--limit", "1", "--api", f"127.0.0.1:{tablet.api_port}"],
                               env=ENVIRONMENT, stdout=output, stderr=output)
atexit.register(watcher.kill)
time.sleep(1)
for _ in range(30):
    relay.import_chain(generate_orders(30000, 1, key_count=1000))
    wait_for_convergence(nodes)
    time.sleep(1)
    if pruned_count := tablet.get_status()["pruned_blocks"]:
        break
require(pruned_count, "the tablet pruned no block")
time.sleep(17)  # Longer than the heartbeat interval of 15 s.
require(watcher.poll() is None, "dagkv watch ended before the restart")
tablet.process.terminate(), tablet.process.wait(), tablet.start()
wait_for_convergence(nodes)
relay.put("mine/1", "assigned")
wait_until(lambda: watcher.poll() is not None, 20, "exit of dagkv watch --limit 1")
with open(output_path) as output:
    last_line = output.read().strip().splitlines()[-1]
require(watcher.returncode == 0 and "assigned" in last_line, f"0 of 1 events, exit code {watcher.returncode}: {last_line}")
print("1 of 1 events")
