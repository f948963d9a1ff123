#!/usr/bin/env python3
"""A relay's fsync hangs. The operator revokes two tablets, one after the other, through another relay. The stalled relay must disconnect both,
and give neither any data.

Observed: its link to the other relay waits for the save of the first revocation, and reads no further one. TEST_CONTROL=1 revokes only the second tablet.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

relays = start_relays(2)
healthy, stalled = relays
link = Link(stalled)
first, second = Node("tablet-1", peers=[stalled]), Node("tablet-2", peers=[link])
wait_for_convergence([*relays, first, second])
link.set_enabled(False)
healthy.put("orders/1", "gate code 12")
wait_for_convergence(relays)
stalled.set_faults(stall_fsync=True)
for tablet in [second] if os.environ.get("TEST_CONTROL") else [first, second]:
    run_cli("fleet", "revoke", CA_DIRECTORY, "--name", tablet.name, "--api", f"127.0.0.1:{healthy.api_port}")
    time.sleep(2)
link.set_enabled(True)
elapsed_s = poll_until(lambda: second.get_status()["health"]["code"] == "revoked", 60)
log_message("refused after:", elapsed_s, "revocations:", stalled.call("GET", "/v1/revocations"), describe_node(stalled))
value = second.get("orders/1")[1]
stalled.set_faults()
finish_check([] if elapsed_s is not None and value is None else [f"the stalled relay has not refused the revoked tablet at once; that tablet has the value {value!r}"])
