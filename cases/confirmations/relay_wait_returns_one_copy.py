#!/usr/bin/env python3
"""PUT ?wait=relay on a relay must not return while only one copy exists."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
relays = start_relays(2)
relays[1].kill()
status = relays[0].send("PUT", "/v1/kv/order?wait=relay&timeout=3", b"1")[0]
wipe_node(relays[0])
relays[1].start(), relays[0].start()
wait_for_convergence(relays)
log_message("write status", status, "; read after the disk loss", relays[0].get("order"))
finish_check(["?wait=relay returned 200, and one disk loss lost the write"] if status == 200 and relays[0].get("order")[0] == 404 else [])
