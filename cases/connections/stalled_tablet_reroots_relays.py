#!/usr/bin/env python3
"""Relays that are connected to each other must never take a tablet as their source.

A tablet connects to relay-54, whose route is delayed, and to relay-55. Its link then stalls for 4 s. The tablet has advertised a root whose rank is
the hash of the name "relay-54", which no node has, and which is better than every real rank. With 60 relays, that route causes tens of thousands of source changes.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

STALL_S = 4.3


class StallingLink(Link):
    """Holds both directions while is_open is clear, and the downstream after its first downstream_read_limit reads."""

    def __init__(self, target):
        self.is_open, self.downstream_read_limit = threading.Event(), None
        self.is_open.set()
        super().__init__(target)

    def _forward(self, source, sink, downstream):
        with contextlib.suppress(OSError):
            for read_count in itertools.count():
                data = source.recv(1 << 16)
                while downstream and self.downstream_read_limit is not None and read_count >= self.downstream_read_limit:
                    time.sleep(0.01)
                self.is_open.wait()
                if not data:
                    break
                sink.sendall(data)
        self._close([source, sink])


set_up()
flags = ["--log-level=debug"]
relays = [Node("relay-4", "relay", initialize=True, flags=flags)]
for name in "relay-54", "relay-55":
    relays.append(Node(name, "relay", relays, flags=flags))
delayed_link, other_link = StallingLink(relays[1]), StallingLink(relays[2])
tablet = Node("tablet", peers=[delayed_link, other_link])
wait_for_convergence([*relays, tablet])
time.sleep(6)
for _ in range(3):
    stop_node(tablet)
    delayed_link.downstream_read_limit = 1  # The TLS handshake.
    other_link.is_open.clear()
    starter = threading.Thread(target=tablet.start)
    starter.start()
    time.sleep(0.8)
    other_link.is_open.set()
    time.sleep(0.3)
    other_link.is_open.clear()
    time.sleep(STALL_S)
    other_link.is_open.set()
    time.sleep(1)
    delayed_link.downstream_read_limit = None
    starter.join()
    time.sleep(1)
names = [relay.name for relay in relays if 'msg="source changed" source=tablet' in read_log(relay)]
require(any("source changed" in read_log(relay) for relay in relays), "set-up: the relays log no change of source")
finish_check([f"{names} took the tablet as their source"] if names else [])
