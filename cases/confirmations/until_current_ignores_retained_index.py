#!/usr/bin/env python3
"""A tablet has taken a snapshot, its only relay is restored from an old backup, and a flipped bit makes the tablet retain its index.
That index has the only copy of the orders, so status --until-current must not declare the tablet safe to wipe.

TEST_CONTROL=1 flips no bit, so that the relay regains the orders.
"""
import glob, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

ORDER_COUNT = 20

relay, = start_relays(1)
tablet = Node("tablet", peers=[relay])
relay.put("anchor", "x")
wait_for_convergence([relay, tablet])
run_cli("backup", "--data", relay.data_directory, f"{WORK_DIRECTORY}/relay.tar")
stop_node(tablet)
for index in range(ORDER_COUNT):
    relay.put(f"order/{index}", "done")
write_overwrites(relay, 48 << 20)
tablet.start()
wait_for_convergence([relay, tablet])
require(tablet.get_counter("snapshots_installed"), "set-up: the tablet took no snapshot")
stop_node(tablet)
wipe_node(relay)
run_cli("restore", "--data", relay.data_directory, f"{WORK_DIRECTORY}/relay.tar")
for path in [] if os.environ.get("TEST_CONTROL") else glob.glob(f"{tablet.data_directory}/index/CATALOG*"):
    with open(path, "r+b") as catalog:
        os.pwrite(catalog.fileno(), bytes([catalog.read()[20] ^ 1]), 20)
relay.start(), tablet.start()
require(poll_until(lambda: has_converged([relay, tablet]), 90) is not None, f"set-up: the tablet has not caught up: {describe_node(tablet)}")
result = subprocess.run([BINARY, "status", "--data", tablet.data_directory, "--until-current", "--timeout", "15s"], env=ENVIRONMENT, capture_output=True, text=True)
absent_count = sum(relay.get(f"order/{index}")[0] != 200 for index in range(ORDER_COUNT))
log_message(describe_node(tablet), result.stderr, "backup:", tablet.send("GET", "/v1/backup")[0], "exported:", tablet.send("GET", "/v1/staged")[1].count(b'"order/'))
is_unsafe = result.returncode == 0 and absent_count
finish_check([f"--until-current printed {result.stdout.splitlines()[0]!r}, and only the tablet has {absent_count} orders"] if is_unsafe else [])
