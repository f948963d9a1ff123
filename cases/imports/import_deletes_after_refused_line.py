#!/usr/bin/env python3
"""An import writes its operations in order, and its count is exact. This import renames 1,000 keys on a tablet with a full disk: for each key, one
line puts the value under the new name, and a later line deletes the old name. When a put is refused, the later delete must not be saved, so
each value must keep one of its names. TEST_CONTROL=1 leaves the disk empty."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

KEY_COUNT = 1000
relay, = start_relays(1)
mount_point = mount_tmpfs("disk", 64)
tablet = Node("tablet", peers=[relay], data_directory=f"{mount_point}/data")
relay.import_chain({"key": f"open/{index:04d}", "value": f"order {index}"} for index in range(KEY_COUNT))
wait_for_convergence([relay, tablet])

with open(f"{mount_point}/filler", "wb") as filler:
    if os.environ.get("TEST_CONTROL") != "1":
        filler.write(bytes(shutil.disk_usage(mount_point).free - (4 << 20)))
        require(poll_until(lambda: tablet.send("PUT", "/v1/kv/probe", b"x")[0] == 507, 60) is not None, "set-up: the full disk refuses no write")
with open(f"{WORK_DIRECTORY}/rename.jsonl", "w") as file:
    for index in range(KEY_COUNT):
        print(json.dumps({"key": f"archive/{index:04d}", "value": f"order {index}"}), file=file)
    for index in range(KEY_COUNT):
        print(json.dumps({"key": f"open/{index:04d}", "delete": True}), file=file)
result = subprocess.run([BINARY, "import", f"{WORK_DIRECTORY}/rename.jsonl", "--api", f"127.0.0.1:{tablet.api_port}"],
                        env=ENVIRONMENT, capture_output=True, text=True, timeout=120)
log_message(f"dagkv import exited with {result.returncode}:", (result.stdout + result.stderr).strip())
os.remove(f"{mount_point}/filler")
wait_for_convergence([relay, tablet])

failures = []
for node in (tablet, relay):
    keys = {json.loads(line)["key"] for line in node.send("GET", "/v1/kv")[1].splitlines()}
    lost_count = sum(f"open/{index:04d}" not in keys and f"archive/{index:04d}" not in keys for index in range(KEY_COUNT))
    if lost_count:
        failures.append(f"{node.name}: {lost_count} of {KEY_COUNT} values have neither name, since the deletes after the refused puts were saved")
finish_check(failures)
