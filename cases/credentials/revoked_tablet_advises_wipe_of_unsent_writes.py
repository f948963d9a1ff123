#!/usr/bin/env python3
"""A tablet is revoked while it has the only copy of 5 writes. Its health must not advise a wipe, unless it also says how to save them: by an export,
a backup, or new credentials for the same directory.
Observed: the action is "Wipe its data. To use it again, enrol it under a new name." TEST_CONTROL=1 uploads the writes before the revocation.
"""
import os, re, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))
WIPE_PATTERN = re.compile(r"\b(wipe|erase)\b", re.IGNORECASE)
SAVE_PATTERN = re.compile(r"\b(export|sav(e|ing)|back ?up|rescu|salvag|recover|preserv|keep|upload|(same|this|its) (data )?directory)", re.IGNORECASE)


relay, = start_relays(1)
relay_link = Link(relay)
tablet, keys = Node("tablet", peers=[relay_link]), [f"orders/{index}" for index in range(5)]
wait_for_convergence([relay, tablet])
relay_link.set_enabled(IS_CONTROL)
for key in keys:
    tablet.put(key, "completed")
if IS_CONTROL:
    wait_for_convergence([relay, tablet])
run_cli("fleet", "revoke", CA_DIRECTORY, "--name", tablet.name, "--api", f"127.0.0.1:{relay.api_port}")
relay_link.set_enabled(True)
require(poll_until(lambda: tablet.get_status()["health"]["code"] == "revoked", 60) is not None, "set-up: the tablet has not learned of its revocation")
health, unsent_count = tablet.get_status()["health"], sum(relay.get(key)[0] != 200 for key in keys)
action = health.get("action", "")
is_correct = unsent_count == 0 or not WIPE_PATTERN.search(action) or SAVE_PATTERN.search(f"{health['message']} {action}")
finish_check([] if is_correct else [f"the tablet has the only copy of {unsent_count} writes, and its action is {action!r}"])
