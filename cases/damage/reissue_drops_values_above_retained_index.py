#!/usr/bin/env python3
"""A pruned tablet with offline writes and ample disk space retains its index after a kill and a flipped bit, and its only relay is restored from an old backup.
Once the tablet has caught up, the import of `dagkv export --staged` must restore the last value of each order, and must revive no deleted one.

TEST_CONTROL=1 leaves out the offline writes, whose reissue unstages all blocks.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
import glob

ORDER_COUNT = 60

relay, = start_relays(1)
tablet = Node("tablet", peers=[relay], flags=["--retention-bytes", str(32 << 20)])
relay.put("anchor", "x")
wait_for_convergence([relay, tablet])
run_cli("backup", "--data", relay.data_directory, f"{WORK_DIRECTORY}/relay.tar")
for index in range(2 * ORDER_COUNT):
    relay.put(f"order/{index}", "open")
expected = {}
for index in range(ORDER_COUNT):
    relay.put(f"order/{2 * index}", "done")
    relay.delete(f"order/{2 * index + 1}")
    expected.update({f"order/{2 * index}": "done", f"order/{2 * index + 1}": None})
    write_overwrites(relay, 1 << 20)
    wait_for_convergence([relay, tablet])
require(poll_until(lambda: tablet.get_status().get("pruned_blocks"), 60) is not None, "set-up: the tablet has not pruned")
wipe_node(relay)
run_cli("restore", "--data", relay.data_directory, f"{WORK_DIRECTORY}/relay.tar")
if os.environ.get("TEST_CONTROL") != "1":
    tablet.put("offline", "x")
    expected[f"order/{2 * ORDER_COUNT - 2}"] = "edited offline"
    tablet.put(f"order/{2 * ORDER_COUNT - 2}", "edited offline")
tablet.kill()
for path in glob.glob(f"{tablet.data_directory}/index/CATALOG*"):
    with open(path, "r+b") as catalog:
        os.pwrite(catalog.fileno(), bytes([catalog.read()[20] ^ 1]), 20)
relay.start(), tablet.start()
require(poll_until(lambda: has_converged([relay, tablet]), 90) is not None, f"set-up: the tablet has not caught up: {describe_node(tablet)}")
require("rebuilding the index" in read_log(tablet), "set-up: the tablet has not retired its store")
time.sleep(3)  # The next pass over the orphans stages the last 4 MiB of the log again.
log_message(describe_node(tablet))
relay.call("POST", "/v1/import", run_cli("export", "--data", tablet.data_directory, "--staged").encode())
wrong = {key: actual for key, value in expected.items() if (actual := relay.get(key)[1]) != value}
revived_count = sum(expected[key] is None for key in wrong)
absent_count = sum(actual is None for actual in wrong.values())
finish_check([f"after the import, {revived_count} deleted orders are back, {len(wrong) - revived_count - absent_count} have an overwritten value, "
              f"and {absent_count} are absent: {list(wrong.items())[:4]}"] if wrong else [])
