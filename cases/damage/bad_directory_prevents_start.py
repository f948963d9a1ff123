#!/usr/bin/env python3
"""The block of one directory whose content can be recomputed or fetched again has a bad sector, or a flipped bit.
Each tablet must start, upload its unsent write, receive a large value, and be ready after an offline restart.

The tablets run on ext4 over a block device with bad sectors. TEST_CONTROL=1 damages nothing.
"""
import concurrent.futures, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from failing_disk import *

# Each fault is a directory, and whether a bit flips in it.
FAULTS = [(name, False) for name in ("partial", "partial/blocks", "watermark", "index", "copies", "values")] + [("network", True), ("index", True)]

relay, disk = start_relays(1)[0], FailingDisk(2 << 30)
link = Link(relay)
tablets = [Node(f"tablet{index}", peers=[link], data_directory=f"{disk.mount_point}/data{index}") for index in range(len(FAULTS))]
wait_for_convergence([relay, *tablets])
link.set_enabled(False)
for tablet in tablets:
    stop_node(tablet)
for index, (tablet, (name, _)) in enumerate(zip(tablets, FAULTS)):
    tablet.start()
    tablet.put(f"order/{index}", "done")
    stop_node(tablet)
    require(relay.get(f"order/{index}")[0] == 404, "set-up: the write is uploaded already")
    os.makedirs(f"{tablet.data_directory}/{name}", exist_ok=True)
disk.run_command(f"umount {disk.mount_point}")
for index, (name, flips_bit) in enumerate([] if os.environ.get("TEST_CONTROL") else FAULTS):
    block_text = subprocess.run(["debugfs", "-R", f"bmap /data{index}/{name} 0", f"{WORK_DIRECTORY}/image"], capture_output=True, text=True).stdout.strip()
    require(block_text.isdigit(), f"set-up: debugfs has printed {block_text!r}, expected a block number")
    offset = int(block_text) * 4096 + 2000
    if flips_bit:
        os.pwrite(disk.image, bytes([os.pread(disk.image, 1, offset)[0] ^ 1]), offset)
    else:
        disk.bad_offsets.add(offset)
disk.run_command(f"mount -o loop,noatime {WORK_DIRECTORY}/fuse/image {disk.mount_point}")

relay.call("PUT", "/v1/kv/photo/1", os.urandom(1 << 20))
link.set_enabled(True)
with concurrent.futures.ThreadPoolExecutor(len(tablets)) as executor:
    list(executor.map(Node.start, tablets))
wait_for_convergence([relay, *tablets])
failures = [f"{fault}: the write is not uploaded" for index, fault in enumerate(FAULTS) if relay.get(f"order/{index}") != (200, "done")]
for node in (*tablets, relay):
    stop_node(node)
for tablet, fault in zip(tablets, FAULTS):
    tablet.start()
    if (answer := tablet.get("order/0")) != (200, "done"):
        failures.append(f"{fault}: a read after an offline restart gives {answer}")
    stop_node(tablet)
finish_check(failures)
