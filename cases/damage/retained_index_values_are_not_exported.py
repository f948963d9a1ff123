#!/usr/bin/env python3
"""The only relay has pruned a confirmed write, and one bit flips in each table of its index that lacks the value. The operator starts it without that index, as the error says.
It has no peer, so the operator moves that index into a new dataset, as operations.md says. The relay must then have the write.

TEST_CONTROL=1 flips no bit.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
VALUE = "7f3a9c1e5b8d20461fe9b7c3"  # No four bytes repeat, so a compressed table has it literally.


def list_value_files():
    return subprocess.run(["grep", "-rlsF", VALUE, "."], cwd=relay.data_directory, capture_output=True, text=True).stdout.split()


relay = start_relays(1, flags=["--retention-age", "10s"])[0]
tablet = Node("tablet", peers=[relay])
wait_for_convergence([relay, tablet])
tablet.call("PUT", "/v1/kv/order/1?wait=relay", VALUE.encode())
require(poll_until(lambda: relay.get_status()["unreplicated_blocks"] == 0, 60) is not None, "set-up: the tablet has not confirmed the relay's block")
wipe_node(tablet)
require(poll_until(lambda: {path.split("/")[1] for path in list_value_files()} == {"index"}, 90, 1) is not None, "set-up: the relay has not pruned the write")
stop_node(relay)
if not IS_CONTROL:
    for name in os.listdir(f"{relay.data_directory}/index"):
        if name.endswith(".sst") and f"./index/{name}" not in list_value_files():
            with open(f"{relay.data_directory}/index/{name}", "r+b") as table:
                os.pwrite(table.fileno(), bytes([table.read(1)[0] ^ 1]), 0)
    open(f"{relay.data_directory}/index.replaced", "w").close()
    relay.start()
    stop_node(relay)
    damaged_directory = shutil.move(relay.data_directory, f"{WORK_DIRECTORY}/damaged")
    run_cli("init", "--data", relay.data_directory, "--credentials", relay.credentials)
    shutil.move(f"{damaged_directory}/index", f"{relay.data_directory}/index.retained-1")
relay.start()
poll_until(lambda: relay.get("order/1")[0] == 200, 30)
exported = run_cli("export", "--data", relay.data_directory)
records = [(record["key"], record.get("value")) for record in map(json.loads, exported.splitlines())]
finish_check([] if records == [("order/1", VALUE)] else [f"the export has {records}, expected order/1"])
