#!/usr/bin/env python3
"""A relay must get the state of a tablet whose connections are fast and last 25 s, also if another sender has left for good.

Two tablets with 4 MB of different pruned writes first connect five times, alternately and briefly. TEST_CONTROL=1 lets each connect only once.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
CONVERGENCE_TIMEOUT_S = 60


class FlakyLink(Link):
    """Limits and counts the bytes of both directions."""

    def _forward(self, source, sink, downstream):
        with contextlib.suppress(OSError):
            while data := source.recv(8192):
                time.sleep(len(data) / self.rate)
                sink.sendall(data)
                self.byte_count += len(data)
        self._close([source, sink])


def has_write_of(tablet):
    return relay.get("from/" + tablet.name)[0] == 200


relay, = start_relays(1)
tablets, links = [], []
for index in range(2):
    depot_link, link = Link(relay), FlakyLink(relay, 250_000)
    depot_relay = Node(f"depot-relay-{index}", "relay", peers=[depot_link])
    site_link = Link(depot_relay)
    tablet = Node(f"tablet-{index}", peers=[link, site_link])
    wait_for_convergence([relay, depot_relay, tablet])
    for each_link in (depot_link, link, site_link):
        each_link.set_enabled(False)
    for _ in range(8):
        lines = (json.dumps({"key": f"order/{2 * number + index:06d}", "value_base64": base64.b64encode(os.urandom(1000)).decode()}) for number in range(4000))
        depot_relay.call("POST", "/v1/import?batch_size=10", "\n".join(lines).encode())
    site_link.set_enabled(True)
    wait_for_convergence([depot_relay, tablet])
    depot_relay.kill()
    tablet.put("from/" + tablet.name, "done")
    tablets.append(tablet)
    links.append(link)

for index, outage_s in [(1, 7), (0, 0)] if IS_CONTROL else [(0, 7), (1, 7), (0, 21), (1, 41), (0, 0)]:
    link, start_byte_count = links[index], links[index].byte_count
    link.set_enabled(True)
    tablets[index].send("POST", "/v1/network-changed")
    require(poll_until(lambda: link.byte_count > start_byte_count + 700_000, 25) is not None, "set-up: the relay downloads nothing")
    link.set_enabled(False)
    time.sleep(outage_s)
require(not has_write_of(tablets[1]), "set-up: the download has finished")
start_time, links[1].rate = time.monotonic(), 2_500_000
while not has_write_of(tablets[1]) and time.monotonic() - start_time < 100:
    links[1].set_enabled(True)
    tablets[1].send("POST", "/v1/network-changed")
    poll_until(lambda: has_write_of(tablets[1]), 25)
    log_message(f"bytes: {links[1].byte_count},", describe_node(relay))
    links[1].set_enabled(False)
elapsed_s = time.monotonic() - start_time
log_message(f"elapsed: {elapsed_s:.0f} s")
finish_check([f"the relay lacks the write of a connected tablet for {elapsed_s:.0f} s, for 4 MB at 20 Mbit/s"] if elapsed_s > CONVERGENCE_TIMEOUT_S else [])
