#!/usr/bin/env python3
"""A tablet on a fast link must converge with its relay within 60 s, while the relay takes another tablet's state over a slow link.

Both tablets have caught up by snapshot at different depots that were cut off. TEST_CONTROL=1 keeps the slow tablet offline.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"


class Uplink(Link):
    """Limits the upstream rate instead of the downstream rate."""

    def _forward(self, source, sink, downstream):
        super()._forward(source, sink, not downstream)


def prepare_tablet(name, rate_bytes_per_s):
    depot_link, link = Link(relay), Uplink(relay, rate_bytes_per_s)
    depot_relay = Node("depot-of-" + name, "relay", peers=[depot_link])
    site_link = Link(depot_relay)
    tablet = Node(name, peers=[link, site_link])
    wait_for_convergence([relay, depot_relay, tablet])
    for each_link in (depot_link, link, site_link):
        each_link.set_enabled(False)
    write_overwrites(depot_relay, 24 << 20, key_count=64, prefix=name + "/")
    site_link.set_enabled(True)
    wait_for_convergence([depot_relay, tablet])
    depot_relay.kill()
    tablet.put("from/" + name, "done")
    return tablet, link


relay, = start_relays(1)
slow_tablet, slow_link = prepare_tablet("slow-tablet", 20_000)
fast_tablet, fast_link = prepare_tablet("fast-tablet", None)
if not IS_CONTROL:
    slow_link.set_enabled(True)
    require(poll_until(lambda: slow_link.byte_count > 100_000, 60) is not None, "set-up: the slow tablet uploads nothing")
fast_link.set_enabled(True)
elapsed_s = poll_until(lambda: relay.get("from/fast-tablet")[0] == 200, 90)
log_message("elapsed:", elapsed_s, describe_node(relay))
finish_check([] if elapsed_s is not None else ["the relay lacks the fast tablet's write after 90 s"])
