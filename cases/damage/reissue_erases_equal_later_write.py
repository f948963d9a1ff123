#!/usr/bin/env python3
"""One flipped bit hides an offline tablet's intact writes of a status, "on site" and then "paused". After force-ready the technician writes "on site" again.
That later write must stay after the reissue, as the value or as a conflict: no write has seen it.

A device with a fast clock has once written the key, so each write of it has the time of its predecessor plus one. TEST_CONTROL=1 writes another value.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

KEY = "order/1/status"
LATER_VALUE = "resumed" if os.environ.get("TEST_CONTROL") else "on site"

relay, = start_relays(1)
link = Link(relay)
tablet = Node("tablet", peers=[link])
import_concurrent_writes(relay, [("other-tablet", KEY, b"open")], int((time.time() + 3600) * 1000))
photo = os.urandom(300_000)  # A small record has a second copy.
wait_for_convergence([relay, tablet])
relay.call("PUT", "/v1/kv/photo", photo)
wait_for_convergence([relay, tablet])
link.set_enabled(False)
tablet.put(KEY, "on site")
tablet.put(KEY, "paused")
time.sleep(3)
tablet.kill()
require(damage_marker(tablet, photo[700:732]) == 1, "set-up: the log does not have the relay's block")
tablet.start()
run_cli("force-ready", "--data", tablet.data_directory)
require(tablet.get(KEY)[1] == "open", "set-up: the writes are not hidden")
later_version = tablet.put(KEY, LATER_VALUE)["version"]
run_cli("drop-staged", "--data", tablet.data_directory)
link.set_enabled(True)
wait_for_convergence([relay, tablet])
live = relay.call("GET", f"/v1/versions/{KEY}")["versions"]
is_intact = any(version["version"] == later_version for version in live)
finish_check([] if is_intact else [f"the live values are {[version['value'] for version in live]}, expected the last acknowledged write {LATER_VALUE!r} among them"])
