#!/usr/bin/env python3
"""Three relays are restored from a backup together. A tablet that has every later write is connected throughout. No relay may
return a value older than one that it has returned before: each must answer 503 until the tablet's data has reached it. Default settings."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
OPTIONS = dict(discovery=True, flags=["--mdns=false"])
relays = start_relays(3, **OPTIONS)
relays[0].put("order", "old")
wait_for_convergence(relays)
time.sleep(3)
for relay in relays:
    run_cli("backup", "--data", relay.data_directory, f"{WORK_DIRECTORY}/{relay.name}.tar")
relays[0].put("order", "new")
write_overwrites(relays[0], 24 << 20)
wait_for_convergence(relays)
tablet = Node("tablet", peers=relays, **OPTIONS)
wait_for_convergence([*relays, tablet])
time.sleep(10)
require(all(relay.get("order")[1] == "new" for relay in relays), "set-up: a relay lacks the value 'new'")
for relay in relays:
    wipe_node(relay)
    run_cli("restore", "--data", relay.data_directory, f"{WORK_DIRECTORY}/{relay.name}.tar")
for relay in relays:
    relay.start()
stale_times, start_time = {}, time.monotonic()
while time.monotonic() - start_time < 25:
    for relay in relays:
        if relay.get("order")[1] == "old":
            stale_times.setdefault(relay.name, []).append(time.monotonic() - start_time)
    time.sleep(0.05)
for node in [*relays, tablet]:
    log_message(node.get("order"), describe_node(node))
finish_check([f"{name} returned 'old' from {times[0]:.1f} s to {times[-1]:.1f} s after its start, expected 503 or 'new'" for name, times in stale_times.items()])
