#!/usr/bin/env python3
"""One of three relays stops before a tablet first joins, and the tablet's own disk shows that it never met that relay. After
one zeroed sector of its index, the tablet must serve within 60 s from the other two relays. Default settings."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
OPTIONS = dict(discovery=True, flags=["--mdns=false"])
relays = start_relays(3, **OPTIONS)
relays[0].import_chain({"key": f"order/{index}", "value": make_random_text(100)} for index in range(50000))
write_overwrites(relays[0], 40 << 20)
wait_for_convergence(relays)
time.sleep(3)
stop_node(relays.pop())
time.sleep(3)
damaged = Node("damaged", peers=relays, **OPTIONS)
wait_for_convergence([*relays, damaged])
time.sleep(3)
damaged.kill()
index_directory = f"{damaged.data_directory}/index"
table_path = max((f"{index_directory}/{name}" for name in os.listdir(index_directory) if name.endswith(".sst")), key=os.path.getsize)
with open(table_path, "r+b") as table:
    table.seek(os.path.getsize(table_path) // 2)
    table.write(bytes(512))
damaged.start()
damaged.send("POST", "/v1/verify")
time.sleep(70)
failures = []
for tablet in (damaged,):
    status = tablet.get_status()
    log_message("has the relays' heads:", status["heads_digest"] == relays[0].get_status()["heads_digest"], status["awaited_devices"], describe_node(tablet))
    statuses = tablet.get("order/0")[0], tablet.send("PUT", "/v1/kv/new", b"1")[0]
    if statuses != (200, 200):
        failures.append(f"{tablet.name} returns {statuses} for a read and a write after 70 s, expected 200")
finish_check(failures)
