#!/usr/bin/env python3
"""A tablet has offered 40 writes to a relay with a full disk, and its connections are cut every 1.5 s. Its other relay must have those writes within 60 s.

The tablet goes on writing twice a second. Each connection could carry all writes many times. With TEST_CONTROL=1 the full relay is unreachable instead.
Observed: each close of the connection to the full relay renews the 2 s for which the tablet defers the other relay's request, so no connection uploads anything.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))
CUT_INTERVAL_S = 1.5


def cut_links() -> None:
    while True:
        for link in links:
            link._close(link.sockets)
        time.sleep(CUT_INTERVAL_S)


def write_and_check_upload() -> bool:
    tablet.put("location", make_random_text(20))
    return healthy_relay.get("order/39")[0] == 200


set_up()
disk = mount_tmpfs("disk", 300)
full_relay = Node("relay-0", "relay", initialize=True, data_directory=f"{disk}/data")
healthy_relay = Node("relay-1", "relay", peers=[full_relay])
links = [Link(full_relay), Link(healthy_relay)]
links[1].set_enabled(False)
tablet = Node("tablet", peers=links)
nodes = [full_relay, healthy_relay, tablet]
wait_for_convergence(nodes)
tablet.put("location", "depot")
wait_for_convergence(nodes)

full_relay.process.send_signal(signal.SIGSTOP)
for index in range(40):
    tablet.put(f"order/{index}", make_random_text(2000))
subprocess.run(f"cat /dev/zero > {disk}/filler", shell=True, stderr=subprocess.DEVNULL)
full_relay.process.send_signal(signal.SIGCONT)
time.sleep(3)
require(healthy_relay.get("order/20")[0] == 404, "set-up: the full relay has forwarded the writes")

links[0].set_enabled(not IS_CONTROL)
threading.Thread(target=cut_links, daemon=True).start()
require(poll_until(write_and_check_upload, 3, 0.5) is None, "set-up: the full relay has forwarded the writes")
links[1].set_enabled(True)
elapsed_s = poll_until(write_and_check_upload, 60, 0.5)
log_message("upload:", elapsed_s, *map(describe_node, nodes))
finish_check([f"{len(links[1].sockets) // 2} connections to the healthy relay have not uploaded the writes in 60 s"] if elapsed_s is None else [])
