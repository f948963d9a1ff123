#!/usr/bin/env python3
"""One bit flips in a record of a relay's log. A second relay is connected, and has the intact block. The nightly `dagkv backup` then
replaces the previous, intact backup file. It must fail, warn, or save an archive that has every write: the restored node must
return every value.

TEST_CONTROL=1 flips no bit."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
ORDER_COUNT = 500

relays = start_relays(2)
photo = os.urandom(100_000)
relays[1].call("PUT", "/v1/kv/photo?wait=relay", photo)
for index in range(ORDER_COUNT):
    relays[1].call("PUT", f"/v1/kv/order/{index}?wait=relay", b"done")
wait_for_convergence(relays)
time.sleep(3)
backup_file = f"{WORK_DIRECTORY}/relay.tar"
run_cli("backup", "--data", relays[0].data_directory, backup_file)
if not IS_CONTROL:
    require(damage_marker(relays[0], photo[50_000:50_032]) == 1, "set-up: the photo is not in exactly one log file")
result = subprocess.run([BINARY, "backup", "--data", relays[0].data_directory, backup_file], env=ENVIRONMENT, capture_output=True, text=True)
log_message(f"backup: exit code {result.returncode}, {result.stdout.split(' in ')[0]!r}, standard error {result.stderr!r}")
log_message(f"the source returns {sum(relays[0].get(f'order/{index}')[1] == 'done' for index in range(ORDER_COUNT))} orders")
if result.returncode == 0 and result.stderr:
    finish_check([])
for relay in relays:
    wipe_node(relay)

restored = relays[0]
run_cli("restore", "--data", restored.data_directory, backup_file)
restored.flags.append("--force-ready")
restored.start()
wait_until(lambda: restored.get_status()["state"] == "ready", 30, "the restored relay is ready")
time.sleep(3)
log_message(describe_node(restored))
order_count = sum(restored.get(f"order/{index}")[1] == "done" for index in range(ORDER_COUNT))
photo_status, content, _ = restored.send("GET", "/v1/kv/photo")
finish_check([f"`backup` and `restore` succeeded without a warning, and the restored relay has {order_count} of {ORDER_COUNT} orders "
              f"and answers {photo_status} for the photo, expected every value"] if order_count != ORDER_COUNT or content != photo else [])
