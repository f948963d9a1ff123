#!/usr/bin/env python3
"""A relay that restarts after a failed fsync must not confirm or show records that are only in the page cache.

The relay runs on ext4 over a thinly provisioned loop device, whose pool is full for one fsync. It is killed as that fails, the pool
gets room, and it restarts. It then confirms a tablet's write, the tablet is wiped, and the relay's file system is unmounted cleanly,
as in a reboot. TEST_CONTROL=1 does not fill the pool.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *


def run_command(command):
    result = subprocess.run(command, shell=True, capture_output=True, text=True)
    require(result.returncode == 0, f"set-up: {command} has failed: {result.stderr.strip()[-200:]}")


pool_directory, mount_point = mount_tmpfs("pool", 620), f"{WORK_DIRECTORY}/disk"
image_path, filler_path = f"{pool_directory}/image", f"{pool_directory}/filler"
os.mkdir(mount_point)
# The metadata and the journal stay allocated in the pool. fstrim releases the free blocks.
run_command(f"truncate -s 600M {image_path} && mkfs.ext4 -q -b 4096 -E lazy_itable_init=0 {image_path} && fallocate -l 600M {image_path} && mount -o loop {image_path} {mount_point}")
fleet._mount_points.insert(0, mount_point)
run_command(f"fstrim {mount_point}")

relay = start_relays(1, data_directory=f"{mount_point}/data")[0]
writer, observer = Node("writer", peers=[relay]), Node("observer", peers=[relay])
relay.import_chain(generate_orders(80000, 1))
wait_for_convergence([relay, writer, observer], 120)
stop_node(observer)
time.sleep(8)

if not os.environ.get("TEST_CONTROL"):
    run_command(f"sync -f {mount_point} && fstrim {mount_point} && fallocate -l $(df -B1 --output=avail {pool_directory} | tail -1) {filler_path}")
value = make_random_text(600000)
threading.Thread(target=writer.put, args=("order", value)).start()
is_settled = poll_until(lambda: relay.get_status()["health"]["code"] == "storage_error" or relay.get("order")[0] == 200, 30, 0.001) is not None
relay.kill()
require(is_settled, "set-up: the relay has neither saved the write nor reported a storage error")
with contextlib.suppress(FileNotFoundError):
    os.remove(filler_path)

relay.start()
wait_for_convergence([relay, writer])
run_cli("status", "--until-current", "--data", writer.data_directory)
require(relay.get("order") == (200, value), "set-up: the relay does not show the write")
wipe_node(writer)
time.sleep(3)
stop_node(relay)
run_command(f"umount {mount_point} && mount -o loop {image_path} {mount_point}")
relay.start(), observer.start()
poll_until(lambda: has_converged([relay, observer]), 60)
log_message(describe_node(relay))
print("".join(line[:220].replace(WORK_DIRECTORY, "") + "\n" for line in read_log(relay).splitlines() if "level=ERROR" in line), end="")
status, content = relay.get("order")
finish_check([] if content == value else [f"the relay had confirmed and shown the write, and returns {status} for it after a clean reboot"])
