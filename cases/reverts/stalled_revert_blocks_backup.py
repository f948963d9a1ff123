#!/usr/bin/env python3
"""docs/api.md: while a backup waits for the maintenance slot, a client that holds it and is 10 s behind 4 KiB/s is evicted. That includes a revert.

A client requests a dry run that lists 100,000 keys on a tablet, and stops reading, as a pager does. A backup must then end within 60 s.
TEST_CONTROL=1 stalls a history export instead.
Observed: the revert is never evicted, because eviction interrupts the responses of GET requests only.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

TIMEOUT_S = 60
ARGUMENTS = ["export", "--format", "car"] if os.environ.get("TEST_CONTROL") else ["revert", "--author", "tablet", "--since", "1h", "--dry-run"]
flags = ["--mdns=false"]
relay, = start_relays(1, flags=flags)
tablet = Node("tablet", peers=[relay], flags=flags)
wait_for_convergence([relay, tablet])
tablet.call("POST", "/v1/import", "".join(json.dumps({"key": f"orders/{index}/notes/{os.urandom(18).hex()}", "value": "1"}) + "\n" for index in range(100000)).encode())
stalled = subprocess.Popen([BINARY, *ARGUMENTS, "--data", tablet.data_directory], env=ENVIRONMENT, stdout=subprocess.PIPE)
fleet._processes.append(stalled)
require(stalled.stdout.read(1), f"set-up: dagkv {ARGUMENTS[0]} printed nothing")
backup = subprocess.Popen([BINARY, "backup", "--data", tablet.data_directory, f"{WORK_DIRECTORY}/backup.tar"], env=ENVIRONMENT, stdout=subprocess.DEVNULL)
fleet._processes.append(backup)
elapsed_s = poll_until(lambda: backup.poll() is not None, TIMEOUT_S)
backup.kill()
log_message(f"backup: exit code {backup.returncode} after {elapsed_s} s")
finish_check([] if backup.returncode == 0 else [f"a backup did not succeed within {TIMEOUT_S} s beside a stalled dagkv {ARGUMENTS[0]}"])
