#!/usr/bin/env python3
"""An offline tablet writes 6 MB and loses its store, and another program fills its disk. It has no room for a catch-up,
and must still upload the writes of its journal. Once there is room, it must serve them again and report no loss.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

relay, = start_relays(1)
relay.put("order/0", "assigned")
link, mount_point = Link(relay), mount_tmpfs("disk", 200)
tablet = Node("tablet", peers=[link], data_directory=f"{mount_point}/data")
wait_for_convergence([relay, tablet])
link.set_enabled(False)
values = {f"report/{index}": os.urandom(450_000 if index == 50 else 25_000).hex() for index in range(100)}
for key, value in values.items():
    tablet.put(key, value)
stop_node(tablet)
for name in ("index", "log", "values"):
    shutil.rmtree(f"{tablet.data_directory}/{name}", ignore_errors=True)
with open(f"{mount_point}/filler", "wb") as filler:
    os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(mount_point).free - (256 << 10))
link.set_enabled(True)
tablet.start()


def has_values(node):
    return all(node.get(key) == (200, value) for key, value in reversed(values.items()))


if poll_until(lambda: has_values(relay) and tablet.get_status()["unreplicated_blocks"] == 0, 60) is None:
    finish_check([f"the relay lacks writes after 60 s: {describe_node(tablet)}"])
os.remove(f"{mount_point}/filler")
is_recovered = poll_until(lambda: has_values(tablet) and tablet.get_status()["health"]["code"] == "current", 60) is not None
finish_check([] if is_recovered else [f"the tablet has not recovered 60 s after its disk had room: {describe_node(tablet)}"])
