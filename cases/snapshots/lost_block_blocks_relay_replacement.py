#!/usr/bin/env python3
"""A replaced relay must become ready although one of its tablets has a destroyed unreplicated block."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
relays = start_relays(2)
link = Link(relays[1])
writer = Node("writer", peers=[link])
wait_for_convergence([*relays, writer])
link.set_enabled(False)
value = os.urandom(256 << 10)
writer.call("PUT", "/v1/kv/lost", value)
writer.import_chain(generate_orders(150_000, 1))  # Forces a checkpoint, so that the next start does not replay the block.
time.sleep(5)
stop_node(writer)
require(damage_marker(writer, value[130_000:130_032]) == 1, "the block was not found in the log")
writer.start()
link.set_enabled(True)
time.sleep(5)
wipe_node(relays[1])
relays[1].start()
timeout_s = int(os.environ.get("TIMEOUT_S", 90))
elapsed_s = poll_until(lambda: relays[1].get_status()["state"] == "ready", timeout_s)
log_message(elapsed_s, describe_node(relays[1]))
if elapsed_s is None:
    writer.kill()
    log_message("ready", poll_until(lambda: relays[1].get_status()["state"] == "ready", 60), "s after the tablet stopped")
finish_check([f"the replaced relay still answers 503 after {timeout_s} s"] if elapsed_s is None else [])
