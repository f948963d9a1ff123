#!/usr/bin/env python3
"""A block that is damaged after its checkpoint must not hide the device's later writes, nor leave relays with warnings forever."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
relays = start_relays(3, discovery=False)
bystander, link = Node("bystander", peers=relays[:2]), Link(relays[0])
writer = Node("writer", peers=[link])
wait_for_convergence([*relays, bystander, writer])
link.set_enabled(False)
value = os.urandom(256 << 10)
writer.call("PUT", "/v1/kv/lost", value)
writer.import_chain(generate_orders(150_000, 1))
time.sleep(5)
stop_node(writer)
log_message("damaged copies:", damage_marker(writer, value[130_000:130_032]), os.listdir(writer.data_directory + "/log"))
writer.start()
time.sleep(2)
link.set_enabled(True)
time.sleep(20)
log_message("write after the damage:", writer.send("PUT", "/v1/kv/after", b"x")[0])
time.sleep(20)
for node in [writer, *relays, bystander]:
    log_message(node.get("after"), describe_node(node))
failures = [] if relays[0].get("after")[0] == 200 else ["a write acknowledged after the damage does not spread"]
late = Node("late", peers=relays[:2])
log_message("new tablet ready after", poll_until(lambda: late.get_status()["state"] == "ready", 30), describe_node(late))
wipe_node(bystander)
bystander.start()
log_message("wiped tablet ready after", poll_until(lambda: bystander.get_status()["state"] == "ready", 60), describe_node(bystander))
neighbour = Node("neighbour", peers=[writer, *relays[:2]])
log_message("new tablet that also meets the writer ready after", poll_until(lambda: neighbour.get_status()["state"] == "ready", 90), describe_node(neighbour))
wipe_node(relays[2])
relays[2].start()
log_message("replaced relay ready after", poll_until(lambda: relays[2].get_status()["state"] == "ready", 60), describe_node(relays[2]))
failures += [f"{node.name} is not ready" for node in (late, bystander, neighbour, relays[2]) if node.get_status()["state"] != "ready"]
writer.kill()
time.sleep(5)
for node in [*relays, bystander, neighbour]:
    log_message(describe_node(node))
    if node.get_status()["staged_blocks"]:
        failures.append(f"{node.name} keeps staged blocks after the writer is gone")
finish_check(failures)
