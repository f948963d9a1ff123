#!/usr/bin/env python3
"""One damaged unreplicated block on one tablet must not hide its later writes or stop its pruning. Needs 3 GB of disk."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
relays = start_relays(2)
bystander, link = Node("bystander", peers=relays), Link(relays[0])
writer = Node("writer", peers=[link])
wait_for_convergence([*relays, bystander, writer])
link.set_enabled(False)
marker = os.urandom(64)
writer.call("PUT", "/v1/kv/lost", marker)
for index in range(200):
    writer.put(f"later/{index}", "acknowledged")
stop_node(writer)
log_message("damaged copies:", damage_marker(writer, marker))
writer.start()
time.sleep(3)
log_message("offline read:", writer.get("later/5"), describe_node(writer))
link.set_enabled(True)
time.sleep(35)
log_message("write after the damage:", writer.send("PUT", "/v1/kv/after", b"x")[0])
time.sleep(5)
for node in [writer, *relays, bystander]:
    log_message(node.get("later/5"), node.get("after"), describe_node(node))
failures = [f"{node.name} does not show acknowledged write later/5" for node in (writer, relays[0]) if node.get("later/5")[0] != 200]
late = Node("late", peers=relays)
log_message("new tablet ready after", poll_until(lambda: late.get_status()["state"] == "ready", 30), describe_node(late))
late.kill()
if os.environ.get("PRUNE", "1") == "1":
    for _ in range(140):
        write_overwrites(relays[0], 5 << 20, 1 << 20)
        poll_until(lambda: has_converged([relays[0], bystander]), 10, 0.01)
    time.sleep(20)
    for node in [writer, *relays, bystander]:
        log_message(measure_disk_mib(node.data_directory + "/log"), "MiB of log", describe_node(node))
    failures += [f"{node.name} has not pruned" for node in (writer, bystander) if measure_disk_mib(node.data_directory + "/log") > 600]
finish_check(failures)
