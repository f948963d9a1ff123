#!/usr/bin/env python3
"""A pruned tablet is verified, one bit then flips in the largest table of its index, and it is verified again. `dagkv verify` checks every
checksum on the disk, so it must exit with 1, unless the node has already found the damage itself. A backup that follows a clean
verification must restore with every value.

TEST_CONTROL=1 flips no bit."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
ORDER_COUNT = 1000


def flip_bit(path, offset):
    with open(path, "r+b") as file:
        file.seek(offset)
        byte = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([byte ^ 1]))


relay, = start_relays(1)
relay.import_chain({"key": f"order/{index}", "value": "done"} for index in range(ORDER_COUNT))
write_overwrites(relay, 24 << 20, key_count=2)
tablet = Node("tablet", peers=[relay])
wait_for_convergence([relay, tablet])
require(tablet.get_status()["pruned_blocks"] > 0, "set-up: the tablet took no snapshot")
time.sleep(3)
run_cli("verify", "--data", tablet.data_directory)
index_directory = f"{tablet.data_directory}/index"
table_path = max((f"{index_directory}/{name}" for name in os.listdir(index_directory) if name.endswith(".sst")), key=os.path.getsize)
if not IS_CONTROL:
    flip_bit(table_path, os.path.getsize(table_path) // 2)
result = subprocess.run([BINARY, "verify", "--data", tablet.data_directory], env=ENVIRONMENT, capture_output=True, text=True)
log_message(f"verify: exit code {result.returncode}, {result.stdout.strip()[-200:]!r}")
status = tablet.get_status()
if not IS_CONTROL and (result.returncode != 0 or status["index_damaged"] or status["counters"]["index_rebuilds"] > 0):
    finish_check([])
failures = [] if IS_CONTROL else ["`verify` reported 0 problems after a bit flipped in the largest index file, expected exit code 1"]

backup_file = f"{WORK_DIRECTORY}/tablet.tar"
run_cli("backup", "--data", tablet.data_directory, backup_file)
relay.kill()
wipe_node(tablet)
run_cli("restore", "--data", tablet.data_directory, backup_file)
tablet.flags.append("--force-ready")
tablet.start()
wait_until(lambda: tablet.get_status()["state"] == "ready", 30, "the restored tablet is ready")
result = subprocess.run([BINARY, "export", "--data", tablet.data_directory], env=ENVIRONMENT, capture_output=True, text=True)
log_message(describe_node(tablet))
if result.returncode != 0 or len(result.stdout.splitlines()) != ORDER_COUNT + 2:
    failures.append(f"the export of the restored backup has {len(result.stdout.splitlines())} of {ORDER_COUNT + 2} keys: {result.stderr.strip()[:150]}")
finish_check(failures)
