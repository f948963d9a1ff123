#!/usr/bin/env python3
"""While the relay is down, a tablet meets a second one, and reads that one's new value. The second tablet is switched off, and the first is wiped.
The relay returns.

Expected: the wiped tablet returns the new value, or refuses the read. TEST_CONTROL=1 keeps its disk."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))
set_up()
relay = Node("relay", "relay", initialize=True)
writer = Node("writer", peers=[relay])
link = Link(writer)
link.set_enabled(False)
reader = Node("reader", peers=[relay, link])
relay.put("orders/1", "open")
wait_for_convergence([relay, writer, reader])
relay.kill()
link.set_enabled(True)
writer.put("orders/1", "completed")
wait_until(lambda: reader.get("orders/1") == (200, "completed"), 60, "set-up: the sync between the tablets")
writer.kill()
reader.kill() if IS_CONTROL else wipe_node(reader)
relay.start()
reader.start()
if poll_until(lambda: reader.get("orders/1")[0] != 503, 20) is not None:
    require((value := reader.get("orders/1")[1]) == "completed", f"observed {value!r} after the tablet had returned 'completed', expected 'completed' or a refusal")
