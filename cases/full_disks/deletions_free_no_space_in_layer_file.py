#!/usr/bin/env python3
"""A tablet has joined by layers, with 55 MB of values on a disk of 160 MiB. Other files then fill the disk to below the reserve, so it stops fetching.
The operator deletes 65% of the keys, as operations.md says ("A full disk"). Their values exceed the missing space.

Expected: within 100 s the tablet has freed those values, and has left the health storage_error.
TEST_CONTROL=1 connects the tablet before the import, so it takes blocks, which it prunes.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL, KEY_COUNT, VALUE_BYTES, FREE_BYTES = os.environ.get("TEST_CONTROL") == "1", 5500, 10_000, 34 << 20
DELETED_PERCENT = 65

relay, = start_relays(1)
mount_point = mount_tmpfs("disk", 160)
tablet = Node("tablet", peers=[relay], data_directory=f"{mount_point}/data", flags=["--retention-bytes", "1000000"], autostart=IS_CONTROL)
for _ in range(2):
    relay.import_chain({"key": f"report/{number:05d}", "value_base64": base64.b64encode(os.urandom(VALUE_BYTES)).decode()} for number in range(KEY_COUNT))
wait_for_layers(relay)
if not IS_CONTROL:
    tablet.start()
wait_for_convergence([relay, tablet])
require(bool(list_store_files(tablet, "layers")) != IS_CONTROL, f"set-up: the tablet has joined in another way: {describe_node(tablet)}")
require(poll_until(lambda: shutil.disk_usage(mount_point).used < 70 << 20, 60) is not None, "set-up: the tablet has not pruned")
with open(f"{mount_point}/filler", "wb") as filler:
    os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(mount_point).free - FREE_BYTES)
require(poll_until(lambda: tablet.get_status()["health"]["code"] == "storage_error", 30) is not None, f"set-up: the disk is not full: {describe_node(tablet)}")

operations = [{"key": f"report/{number:05d}", "delete": True} for number in range(KEY_COUNT * DELETED_PERCENT // 100)]
relay.call("POST", "/v1/batch", json.dumps({"operations": operations}).encode())
elapsed_s = poll_until(lambda: has_converged([relay, tablet]) and tablet.get_status()["health"]["code"] != "storage_error", 100, 1)
log_message(f"recovery time: {elapsed_s} s; deleted key: {tablet.send('GET', '/v1/kv/report/00000')[0]};", describe_node(tablet))
free_mib = shutil.disk_usage(mount_point).free >> 20
finish_check([] if elapsed_s is not None else [f"{free_mib} MiB are free 100 s after the deletion of {len(operations) * VALUE_BYTES >> 20} MiB, and {FREE_BYTES >> 20} MiB were before it"])
