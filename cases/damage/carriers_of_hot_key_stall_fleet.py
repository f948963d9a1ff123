#!/usr/bin/env python3
"""A tablet that is restored from a copy of its directory must converge within 60 s, also if it had overwritten one key often while offline.

The tablet overwrites one key 25,000 times offline, and its directory is copied. It writes once more and syncs. It is then restored from the copy.
Expected: within 60 s it has the relay's heads and no unreplicated write, and a new write of it is on the relay. TEST_CONTROL=1 writes 25,000 different keys.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
WRITE_COUNT, MAX_DELAY_S = 25_000, 60

relay, = start_relays(1)
link = Link(relay)
tablet = Node("tablet", peers=[link])
wait_for_convergence([relay, tablet])
link.set_enabled(False)
tablet.import_chain({"key": f"position/{index if IS_CONTROL else 0}", "value": str(index)} for index in range(WRITE_COUNT))
copy_directory = f"{WORK_DIRECTORY}/copy"
tablet.process.send_signal(signal.SIGSTOP)
copy_result = subprocess.run(["cp", "-a", tablet.data_directory, copy_directory])
tablet.process.send_signal(signal.SIGCONT)
require(copy_result.returncode == 0, "set-up: cannot copy the data directory")
tablet.put("position/0", "last")
link.set_enabled(True)
tablet.call("POST", "/v1/network-changed")
wait_for_convergence([relay, tablet])

wipe_node(tablet)
os.rename(copy_directory, tablet.data_directory)
tablet.start()
start_time, start_cpu_s = time.monotonic(), relay.get_cpu_seconds()
has_synced = poll_until(lambda: has_converged([relay, tablet]) and tablet.get_status()["unreplicated_blocks"] == 0, MAX_DELAY_S) is not None
if has_synced:
    tablet.put("order/1", "done")
    has_synced = poll_until(lambda: relay.get("order/1")[0] == 200, MAX_DELAY_S + start_time - time.monotonic()) is not None
log_message(describe_node(tablet))
result = f"{time.monotonic() - start_time:.0f} s, in which the relay has used {relay.get_cpu_seconds() - start_cpu_s:.0f} s of CPU time"
require(has_synced, f"the restored tablet has not converged after {result}, expected at most {MAX_DELAY_S} s")
print(f"the restored tablet has converged after {result}")
