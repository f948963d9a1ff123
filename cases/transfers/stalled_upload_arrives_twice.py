#!/usr/bin/env python3
"""A tablet with two relays writes 150 blocks while the connection to its source is stalled in both directions. The connection resumes once the other
relay has the blocks, which takes about 4 s. With 250 further blocks, each relay must receive at most 1.1 copies of each block, the limit of
TestScenarioOnPacketLinks. Default settings. TEST_CONTROL=1 stalls no connection."""
import os, select, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

BACKLOG_COUNT, LIVE_COUNT, MAX_COPIES = 150, 250, 1.1


class StallingLink(Link):
    """Holds all bytes until has_resumed is set. As TCP does, it discards those of a sender that has reset the connection meanwhile."""

    def __init__(self, target: Node):
        self.has_resumed = threading.Event()
        self.has_resumed.set()
        super().__init__(target)

    def _forward(self, source: socket.socket, sink: socket.socket, downstream: bool) -> None:
        errors = select.poll()
        errors.register(source, select.POLLERR)
        with contextlib.suppress(OSError):
            while (data := source.recv(1 << 18)) and self.has_resumed.wait() and not errors.poll(0):
                sink.sendall(data)
        self._close([source, sink])


def write_orders(first_index: int, count: int) -> None:
    tablet.import_chain({"key": f"order/{index}", "value": make_random_text(80)} for index in range(first_index, first_index + count))


relays = start_relays(2)
links = {relay.name: StallingLink(relay) for relay in relays}
tablet = Node("tablet", peers=links.values())
wait_for_convergence([*relays, tablet])
wait_until(lambda: len(tablet.get_status()["peers"]) == 2, 30, "set-up: the tablet's two connections")
tablet.call("PUT", "/v1/kv/first?wait=relay", b"1")
wait_for_convergence([*relays, tablet])
source_link, = (links[peer["name"]] for peer in tablet.get_status()["peers"] if peer["relation"] == "source")
initial_counts = [relay.get_counter("blocks_received") for relay in relays]
if not os.environ.get("TEST_CONTROL"):
    source_link.has_resumed.clear()
write_orders(0, BACKLOG_COUNT)
wait_for_convergence([*relays, tablet])
source_link.has_resumed.set()
poll_until(lambda: any(relay.get_counter("blocks_duplicate") for relay in relays), 2)
write_orders(BACKLOG_COUNT, LIVE_COUNT)
wait_for_convergence([*relays, tablet])
copy_count = max(relay.get_counter("blocks_received") - count for relay, count in zip(relays, initial_counts)) / (BACKLOG_COUNT + LIVE_COUNT)
summary = f"a relay has received {copy_count:.2f} copies of each of {BACKLOG_COUNT + LIVE_COUNT} blocks, expected at most {MAX_COPIES}"
log_message(summary)
finish_check([summary] if copy_count > MAX_COPIES else [])
