#!/usr/bin/env python3
"""A pruned tablet updates one order and deletes another offline, and its only relay is restored from an old backup. With 2 MB free, it retains its index after a flipped bit.
`dagkv export --staged` must refuse, or its import must neither hide that update nor revive the deleted order.

TEST_CONTROL=1 leaves the disk space free.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *
import glob

FREE_BYTES = 2_000_000

relay, = start_relays(1)
mount_point = mount_tmpfs("disk", 200)
tablet = Node("tablet", peers=[relay], data_directory=f"{mount_point}/data", flags=["--retention-bytes", str(32 << 20)])
relay.put("anchor", "x")
wait_for_convergence([relay, tablet])
run_cli("backup", "--data", relay.data_directory, f"{WORK_DIRECTORY}/relay.tar")
for index in range(1, 4):
    relay.put(f"order/{index}", "open")
write_overwrites(relay, 50 << 20)
wait_for_convergence([relay, tablet])
require(poll_until(lambda: tablet.get_status().get("pruned_blocks"), 60) is not None, "set-up: the tablet has not pruned")
time.sleep(3)  # The checkpoints of the catch-up must precede the offline writes.
wipe_node(relay)
run_cli("restore", "--data", relay.data_directory, f"{WORK_DIRECTORY}/relay.tar")
tablet.put("order/1", "done"), tablet.delete("order/2"), tablet.put("order/4", "new")
stop_node(tablet)
with open(f"{mount_point}/filler", "wb") as filler:
    if os.environ.get("TEST_CONTROL") != "1":
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(mount_point).free - FREE_BYTES)
for path in glob.glob(f"{tablet.data_directory}/index/CATALOG*"):
    with open(path, "r+b") as catalog:
        os.pwrite(catalog.fileno(), bytes([catalog.read()[20] ^ 1]), 20)
relay.start(), tablet.start()
require("rebuilding the index" in read_log(tablet), "set-up: the tablet has not retired its store")
if poll_until(lambda: has_converged([relay, tablet]), 15) is None:
    relay.call("POST", "/v1/force-ready")
export = subprocess.run([BINARY, "export", "--data", tablet.data_directory, "--staged"], env=ENVIRONMENT, capture_output=True)
log_message(f"the export exits with {export.returncode}:", describe_node(tablet))
if export.returncode == 0:
    relay.call("POST", "/v1/import", export.stdout)
os.remove(f"{mount_point}/filler")
require(poll_until(lambda: relay.get("order/4")[0] == 200 and has_converged([relay, tablet]), 90) is not None, "set-up: the tablet has not uploaded its writes")
expected = {"order/1": (200, "done"), "order/2": (404, None)}
finish_check([f"{key} is {relay.get(key)} after the import, expected {value}" for key, value in expected.items() if relay.get(key) != value])
