#!/usr/bin/env python3
"""A relay that resumes after a pause must not replace the fleet view's record of an offline tablet with an older one.

relay-1 is paused. Eight tablets report 5 unreplicated writes each to relay-0, and lose coverage. relay-1 resumes 40 s later.
Observed: 2 to 7 of the tablets change from "Offline with unsent changes" to "Offline", with unreplicated_blocks 0, for good.
With TEST_CONTROL=1 relay-1 is killed and restarted instead.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))
WRITE_COUNT = 5


class CellularLink(Link):
    """Limits the upload rate, and can discard the bytes of its connections without closing them."""

    def __init__(self, target):
        self.silent_sockets = set()
        super().__init__(target)

    def drop_silently(self):
        self.enabled, self.silent_sockets = False, set(self.sockets)

    def _forward(self, source, sink, downstream):
        with contextlib.suppress(OSError):
            while data := source.recv(4096):
                if source not in self.silent_sockets:
                    sink.sendall(data)
                    time.sleep(0 if downstream else len(data) / 50_000)
        if source not in self.silent_sockets:
            self._close([source, sink])


def get_device(relay, name):
    return next(device for device in map(json.loads, relay.send("GET", "/v1/fleet")[1].splitlines()) if device["name"] == name)


def list_unreplicated_counts():
    return [get_device(relays[0], tablet.name)["unreplicated_blocks"] for tablet in tablets]


def write_orders(duration_s):
    for index in range(5 * duration_s):
        relays[2].put(f"order/{index}", make_random_text(20))
        time.sleep(0.2)


relays = start_relays(3)
link_pairs = [[CellularLink(relay) for relay in relays[:2]] for _ in range(8)]
tablets = [Node(f"tablet-{index}", peers=links) for index, links in enumerate(link_pairs)]
write_orders(10)
if IS_CONTROL:
    relays[1].kill()
else:
    relays[1].process.send_signal(signal.SIGSTOP)
write_orders(12)
for tablet in tablets:
    for index in range(WRITE_COUNT):
        tablet.call("PUT", f"/v1/kv/photo/{tablet.name}/{index}", os.urandom(1_000_000))
write_orders(5)
for link in itertools.chain(*link_pairs):
    link.drop_silently()
write_orders(40)
require(set(list_unreplicated_counts()) == {WRITE_COUNT}, f"set-up: relay-0 lists {list_unreplicated_counts()}")

if IS_CONTROL:
    relays[1].start()
else:
    relays[1].process.send_signal(signal.SIGCONT)
write_orders(40)
counts = list_unreplicated_counts()
finish_check([f"each tablet has the only copy of {WRITE_COUNT} writes, and relay-0 now lists unreplicated_blocks {counts}"] if set(counts) != {WRITE_COUNT} else [])
