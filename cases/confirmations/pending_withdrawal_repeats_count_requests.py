#!/usr/bin/env python3
"""A relay has confirmed the writes of four runs of a tablet, and is revoked while that tablet's disk is full. The tablet slowly uploads them to another relay.
Nobody writes after that, so the tablet's connection must become idle, and its unreplicated_blocks must settle.

With TEST_CONTROL=1 the relay is only stopped.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

MAX_IDLE_BYTES = 50_000


class UploadLimitedLink(Link):
    def _forward(self, source, sink, downstream):
        super()._forward(source, sink, not downstream)


other_relay, holder = start_relays(2)
link, mount_point = UploadLimitedLink(other_relay, 20_000), mount_tmpfs("disk", 200)
link.set_enabled(False)
tablet = Node("tablet", peers=[holder, link], data_directory=f"{mount_point}/data")
wait_for_convergence([other_relay, holder, tablet])
stop_node(other_relay)
for index in range(4):
    tablet.call("PUT", f"/v1/kv/order/{index}?wait=relay", os.urandom(50_000))
    stop_node(tablet)
    tablet.start()
stop_node(holder)
other_relay.start()
for _ in range(4):  # The node may free space in between.
    time.sleep(1)
    subprocess.run(f"cat /dev/zero >> {mount_point}/filler", shell=True, stderr=subprocess.DEVNULL)
if not os.environ.get("TEST_CONTROL"):
    run_cli("fleet", "revoke", CA_DIRECTORY, "--name", holder.name, "--api", f"127.0.0.1:{other_relay.api_port}")
link.set_enabled(True)
tablet.call("POST", "/v1/network-changed")
require(poll_until(lambda: has_converged([other_relay, tablet]), 60) is not None, "set-up: the tablet has not uploaded its writes")
link.rate = None
time.sleep(5)
initial_bytes, unreplicated_counts = link.byte_count, set()
for _ in range(100):
    unreplicated_counts.add(tablet.get_status()["unreplicated_blocks"])
    time.sleep(0.1)
byte_count = link.byte_count - initial_bytes
log_message(byte_count, unreplicated_counts, describe_node(tablet))
is_idle = byte_count <= MAX_IDLE_BYTES and len(unreplicated_counts) == 1
finish_check([] if is_idle else [f"the idle tablet has received {byte_count} bytes in 10 s, and reported unreplicated_blocks of {sorted(unreplicated_counts)}"])
