#!/usr/bin/env python3
"""Two depot relays reach only a central relay, as behind firewalls. All three have every block and the only attachment.

Expected: `dagkv status --until-current` succeeds on a depot relay, since two other relays have its data.
TEST_CONTROL=1 writes a value in place of the attachment.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

central, = start_relays(1)
depots = [Node(f"depot-{index}", "relay", peers=[central]) for index in range(2)]
wait_for_convergence([central, *depots])
kind = "kv" if os.environ.get("TEST_CONTROL") == "1" else "attachments"
central.call("PUT", f"/v1/{kind}/photo?wait=relay", os.urandom(90_000))
wait_for_convergence([central, *depots])
for depot in depots:
    wait_until(lambda: depot.send("GET", f"/v1/{kind}/photo")[0] == 200, 60, f"set-up: {depot.name} has the photo")
status, content, _ = depots[0].send("GET", "/v1/until-current?timeout=60s")
finish_check([] if status == 200 else [f"until-current answers {status}, expected 200: {content.decode().strip()}"])
