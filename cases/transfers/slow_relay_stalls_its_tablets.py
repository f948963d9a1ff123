#!/usr/bin/env python3
"""A relay that gets 0.5% of a core still answers pings, and merges too slowly. Every tablet is connected to a healthy relay too, so each
write must reach every tablet within 5 s. It needs the cgroup v1 cpu controller."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

LIMIT_S, DURATION_S = 5, 30

relays = start_relays(3)
tablets = [Node(f"tablet-{index}", peers=[relays[index % 3], relays[(index + 1) % 3]]) for index in range(12)]
wait_for_convergence([*relays, *tablets])
is_running = True


def write_continuously(tablet):
    for index in itertools.count():
        if not is_running:
            return
        tablet.put(f"load/{tablet.name}/{index % 50}", make_random_text(300))
        time.sleep(0.045)


for tablet in tablets:
    threading.Thread(target=write_continuously, args=(tablet,), daemon=True).start()
time.sleep(5)
sources = [peer["name"] for tablet in tablets for peer in tablet.get_status()["peers"] if peer.get("relation") == "source"]
slow_relay = max(relays, key=lambda relay: sources.count(relay.name))
with open("/proc/self/cgroup") as groups:
    parent = next(line.strip().split(":", 2)[2] for line in groups if "cpu" in line.split(":")[1].split(","))
cgroup = tempfile.mkdtemp(prefix="dagkv-slow-", dir="/sys/fs/cgroup/cpu" + parent)
fleet._cgroups.append(cgroup)
for name, value in ("cpu.cfs_period_us", 200000), ("cpu.cfs_quota_us", 1000), ("cgroup.procs", slow_relay.process.pid):
    with open(f"{cgroup}/{name}", "w") as file:
        file.write(str(value))
delays, deadline = [], time.monotonic() + DURATION_S
while time.monotonic() < deadline:
    keys = [f"probe/{len(delays)}/{tablet.name}" for tablet in tablets]
    for tablet, key in zip(tablets, keys):
        tablet.put(key, "1")
    delays.append(poll_until(lambda: all(tablet.get(key)[0] == 200 for tablet in tablets for key in keys), 40) or 40)
    time.sleep(0.5)
is_running = False
with open(f"{cgroup}/cpu.cfs_quota_us", "w") as file:
    file.write("-1")
log_message(f"{slow_relay.name} had {sources.count(slow_relay.name)} tablets; delays:", " ".join(f"{delay:.1f}" for delay in delays))
finish_check([f"a write took {max(delays):.1f} s to reach every tablet, limit {LIMIT_S} s"] if max(delays) > LIMIT_S else [])
