#!/usr/bin/env python3
"""A relay must get the writes of two returning tablets over flaky links, also if it needs the state of both.

Each tablet has caught up by snapshot at another depot that was cut off, and has 4 MB that the relay lacks. Each link carries 2 Mbit/s, and
is up for 8 s and then down for 6 s, out of phase with the other. TEST_CONTROL=1 lets the second tablet return only when the relay has the first one's writes.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
TIMEOUT_S = 200


class FlakyLink(Link):
    """Limits and counts the bytes of both directions."""

    def _forward(self, source, sink, downstream):
        with contextlib.suppress(OSError):
            while data := source.recv(8192):
                time.sleep(len(data) / self.rate)
                sink.sendall(data)
                self.byte_count += len(data)
        self._close([source, sink])

    def start_outages(self):
        def run_outages():
            while True:
                self.set_enabled(True)
                time.sleep(8)
                self.set_enabled(False)
                time.sleep(6)
        threading.Thread(target=run_outages, daemon=True).start()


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

start_time = time.monotonic()
links[0].start_outages()
if IS_CONTROL:
    poll_until(lambda: has_write_of(tablets[0]), TIMEOUT_S)
else:
    time.sleep(7)
links[1].start_outages()
poll_until(lambda: all(map(has_write_of, tablets)), start_time + TIMEOUT_S - time.monotonic())
log_message(f"elapsed: {time.monotonic() - start_time:.0f} s, bytes: {[link.byte_count for link in links]},", describe_node(relay))
finish_check([f"the relay lacks the write of {tablet.name} after {TIMEOUT_S} s and {link.byte_count / 1e6:.0f} MB on its link, for 4 MB of state"
              for tablet, link in zip(tablets, links) if not has_write_of(tablet)])
