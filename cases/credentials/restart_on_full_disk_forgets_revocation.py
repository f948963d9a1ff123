#!/usr/bin/env python3
"""A relay receives a revocation at 0 free bytes, and is killed before space returns. It must confirm the revocation only if it has saved it,
and must still refuse the revoked tablet after a start without another peer. TEST_CONTROL=1 leaves the disk empty."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

is_control = os.environ.get("TEST_CONTROL") == "1"
central_relay, = start_relays(1)
mount_point = mount_tmpfs("depot-disk", 200)
depot_relay = Node("depot", "relay", peers=[central_relay], data_directory=f"{mount_point}/data")
tablet = Node("tablet", peers=[depot_relay])
wait_for_convergence([central_relay, depot_relay, tablet])
stop_node(tablet)

filler_path = f"{mount_point}/filler"
with open(filler_path, "wb", buffering=0) as filler, contextlib.suppress(OSError):
    while not is_control:
        filler.write(bytes(1 << 20))
result = subprocess.run([BINARY, "fleet", "revoke", CA_DIRECTORY, "--name", tablet.name, "--api", f"127.0.0.1:{central_relay.api_port}"],
                        env=ENVIRONMENT, capture_output=True, text=True)
log_message("fleet revoke:", result.stdout, result.stderr)
require(result.returncode == 0, "set-up: fleet revoke has failed")
wait_until(lambda: depot_relay.call("GET", "/v1/revocations")["revocations"], 30, "set-up: the depot relay has the revocation")
depot_relay.kill()
stop_node(central_relay)
failures = []
is_saved = has_saved_revocation(depot_relay, tablet.name)
if (is_confirmed := "no peer" not in result.stderr) != is_saved:
    failures.append(f"is_confirmed={is_confirmed}, but is_saved={is_saved}")

os.remove(filler_path)
depot_relay.start()
tablet.start()
if poll_until(lambda: tablet.get_status()["health"]["code"] == "revoked", 30) is None:
    failures.append("the restarted depot relay does not refuse the revoked tablet")
finish_check(failures)
