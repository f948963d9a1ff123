#!/usr/bin/env python3
"""Ninety tablets must each upload one value of 500 kB to their relay, over connections that carry 60 kB and take 3 to 5 s to come back.

That takes about nine connections and 50 s each. TEST_CONTROL=1 has sixty tablets.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

TABLET_COUNT = 60 if os.environ.get("TEST_CONTROL") == "1" else 90
VALUE_BYTES, CONNECTION_BYTES, RATE_BYTES_PER_S, TIMEOUT_S = 500_000, 60_000, 60_000, 150


class FlakyUplink(Link):
    """Once is_flaky is set, it delays the start of each connection, and cuts it after CONNECTION_BYTES upstream."""
    is_flaky = False

    def _forward(self, source, sink, downstream):
        is_limited, forwarded_bytes = self.is_flaky and not downstream, 0
        if is_limited:
            time.sleep(random.uniform(3, 5))
        with contextlib.suppress(OSError):
            while forwarded_bytes < CONNECTION_BYTES and (data := source.recv(8192)):
                sink.sendall(data)
                if is_limited:
                    forwarded_bytes += len(data)
                    self.byte_count += len(data)
                    time.sleep(len(data) / RATE_BYTES_PER_S)
        self._close([source, sink])
        self.sockets.remove(source)


def start_tablet(name):
    """Starts a tablet without a peer listener, so that it takes one port."""
    port = allocate_port()
    fleet._ports = itertools.chain([port], itertools.count(port))
    return Node(name, peers=[link], flags=["--listen", ""])


def count_uploaded():
    return sum(relay.send("GET", "/v1/kv/done/" + tablet.name)[0] == 200 for tablet in tablets)


relay, = start_relays(1)
link = FlakyUplink(relay)
tablets = [start_tablet(f"tablet-{index}") for index in range(TABLET_COUNT)]
wait_for_convergence([relay, *tablets])
link.set_enabled(False)
link.is_flaky = True
for tablet in tablets:
    tablet.call("PUT", "/v1/kv/photo/" + tablet.name, os.urandom(VALUE_BYTES))
    tablet.put("done/" + tablet.name, "done")
link.set_enabled(True)
elapsed_s = poll_until(lambda: count_uploaded() == TABLET_COUNT, TIMEOUT_S, 2)
copy_count = link.byte_count / (TABLET_COUNT * VALUE_BYTES)
log_message(f"elapsed: {elapsed_s}, copies: {copy_count:.2f},", describe_node(relay))
finish_check([] if elapsed_s is not None else [f"the relay has {count_uploaded()} of {TABLET_COUNT} uploads after {TIMEOUT_S} s and {copy_count:.1f} times their bytes"])
