#!/usr/bin/env python3
"""Each name that "dagkv fleet revoke" reports as revoked, with exit code 0 and no warning, must be refused by the other relays.

The command revokes a relay and a tablet through that relay's API, with the relay's name first. That relay is stopped 20 s later.
TEST_CONTROL=1 lists the relay's name last."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

is_control = os.environ.get("TEST_CONTROL") == "1"
remaining_relay, retired_relay = start_relays(2, discovery=True)
tablet = Node("tablet", peers=[remaining_relay, retired_relay], discovery=True)
wait_for_convergence([remaining_relay, retired_relay, tablet])
stop_node(tablet)

names = [tablet.name, retired_relay.name] if is_control else [retired_relay.name, tablet.name]
result = subprocess.run([BINARY, "fleet", "revoke", CA_DIRECTORY, "--name", names[0], "--name", names[1], "--api", f"127.0.0.1:{retired_relay.api_port}"],
                        env=ENVIRONMENT, capture_output=True, text=True, timeout=120)
log_message(f"exit code {result.returncode}, stdout {result.stdout!r}, stderr {result.stderr!r}")
if result.returncode != 0 or result.stderr:
    finish_check([])


def list_revoked_names(node):
    return sorted(entry["name"] for entry in node.call("GET", "/v1/revocations")["revocations"])


poll_until(lambda: tablet.name in list_revoked_names(remaining_relay), 20)
stop_node(retired_relay)
remaining_relay.put("written-after-revocation", "confidential")
tablet.start()
has_data = poll_until(lambda: tablet.get("written-after-revocation")[0] == 200, 10) is not None
log_message(describe_node(tablet))
finish_check([f"the command printed {result.stdout!r} and exited with 0, but {remaining_relay.name} lists only {list_revoked_names(remaining_relay)}, "
              "and the revoked tablet reads a value that was written 20 s later"] if has_data else [])
