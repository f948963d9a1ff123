#!/usr/bin/env python3
"""An idle tablet with --retention-age has erased every log file, and then loses its index and catches up from the relay.
After the relay is destroyed and revoked, unreplicated_blocks must count the tablet's three writes. TEST_CONTROL=1 keeps the index."""
import glob, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

WRITE_COUNT = 3
UNRELATED_VALUE = os.urandom(4096)
# DAMAGE is "remove" for the index directory, "catalog" for both copies of its catalog, or "bit" for one bit of a table.
DAMAGE = "none" if os.environ.get("TEST_CONTROL") == "1" else os.environ.get("DAMAGE", "remove")


def damage_index(directory):
    if DAMAGE == "remove":
        shutil.rmtree(directory)
    elif DAMAGE == "catalog":
        for path in glob.glob(f"{directory}/CATALOG*"):
            os.truncate(path, 10)
    elif DAMAGE == "bit":
        flip_count = 0
        for path in glob.glob(f"{directory}/*.sst"):
            with open(path, "r+b") as file:
                if (offset := file.read().find(UNRELATED_VALUE[2000:2016])) >= 0:
                    flip_count += os.pwrite(file.fileno(), bytes([UNRELATED_VALUE[2000] ^ 1]), offset)
        require(flip_count, "set-up: no index table contains the unrelated value")


relay, = start_relays(1)
tablet = Node("tablet", peers=[relay], flags=["--retention-age", "4s"])
relay.call("PUT", "/v1/kv/archive/photo", UNRELATED_VALUE)
wait_for_convergence([relay, tablet])
for index in range(WRITE_COUNT):
    tablet.call("PUT", f"/v1/kv/order/{index}?wait=relay", b"done")
wait_until(lambda: (status := tablet.get_status())["pruned_blocks"] == status["merged_blocks"], 90, "set-up: the erasure")
stop_node(tablet)
if DAMAGE != "none":
    # Whether the erasure leaves a last log file, which has no block, depends on timing.
    for path in glob.glob(f"{tablet.data_directory}/log/*"):
        os.remove(path)
damage_index(f"{tablet.data_directory}/index")
tablet.start()
wait_until(lambda: tablet.send("GET", "/v1/kv/archive/photo")[0] == 200, 60, "set-up: the catch-up")
wait_for_convergence([relay, tablet])
wipe_node(relay)
run_cli("fleet", "revoke", CA_DIRECTORY, "--name", relay.name, "--data", tablet.data_directory)
poll_until(lambda: tablet.get_status()["unreplicated_blocks"] >= WRITE_COUNT, 20)
count = tablet.get_status()["unreplicated_blocks"]
log_message(f"index_rebuilds={tablet.get_counter('index_rebuilds')}", describe_node(tablet))
finish_check([] if count >= WRITE_COUNT else [f"unreplicated_blocks is {count}, expected {WRITE_COUNT}: the tablet has the only copy of its writes"])
