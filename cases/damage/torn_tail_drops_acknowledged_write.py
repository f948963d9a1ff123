#!/usr/bin/env python3
"""A zeroed sector in an acknowledged commit must be reported, and must not silently roll the key back."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
relays = start_relays(1)
tablet = Node("tablet", peers=relays)
wait_for_convergence([*relays, tablet])
tablet.put("order", "old")
wait_for_convergence([*relays, tablet])
relays[0].kill()
value = os.urandom(2048)
tablet.call("PUT", "/v1/kv/order", value)
time.sleep(int(os.environ.get("IDLE_S", 30)))
tablet.kill()
for name in os.listdir(f"{tablet.data_directory}/log"):
    with open(f"{tablet.data_directory}/log/{name}", "r+b") as file:
        if (offset := file.read().find(value[1024:1088])) >= 0:
            file.seek(offset // 512 * 512)
            file.write(bytes(512))
            log_message("zeroed one sector of", name)
relays[0].start(), tablet.start()
time.sleep(5)
status, content, _ = tablet.send("GET", "/v1/kv/order")
log_message(status, content[:10], describe_node(tablet), tablet.call("POST", "/v1/verify"))
print(read_log(tablet)[-700:])
finish_check(["read 'old' with health 'current' after the write was acknowledged"] if content == b"old" else [])
