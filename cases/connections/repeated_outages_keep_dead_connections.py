#!/usr/bin/env python3
"""A tablet must converge within 60 s after its link returns, whatever outages preceded the last one.

A tablet with one relay has five silent outages, with 10 s of coverage between them. In each, the NAT drops its mappings. The last outage lasts 2 s.
Observed: each earlier outage has doubled the silence timeout, so the tablet keeps its dead connection for 88 s or more.
It does not redial meanwhile, and it reports `current`.
With TEST_CONTROL=1 the first four outages are left out.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))


class NatLink(Link):
    """Can discard the bytes of its connections without closing them."""

    def __init__(self, target):
        self.silent_sockets = set()
        super().__init__(target)

    def drop_silently(self):
        self.enabled, self.silent_sockets = False, set(self.sockets)

    def _forward(self, source, sink, downstream):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if source not in self.silent_sockets:
                    sink.sendall(data)
        if source not in self.silent_sockets:
            self._close([source, sink])


def run_outage(duration_s):
    for link in links:
        link.drop_silently()
    time.sleep(duration_s)
    for link in links:
        link.set_enabled(True)


def write_orders(duration_s):
    for index in range(2 * duration_s):
        relays[0].put(f"order/{index}", make_random_text(20))
        time.sleep(0.5)


relays = start_relays(1)
links = [NatLink(relay) for relay in relays]
tablet = Node("tablet", peers=links)
write_orders(10)
for duration_s in [] if IS_CONTROL else [8, 14, 26, 50]:
    run_outage(duration_s)
    write_orders(10)
    wait_for_convergence([*relays, tablet])
run_outage(2)
relays[0].put("order/last", "assigned")
elapsed_s = poll_until(lambda: has_converged([*relays, tablet]), 60)
description = describe_node(tablet)
log_message("convergence:", elapsed_s if elapsed_s is not None else 60 + (poll_until(lambda: has_converged([*relays, tablet]), 60) or float("inf")))
finish_check([f"no convergence 60 s after an outage of 2 s: {description}"] if elapsed_s is None else [])
