#!/usr/bin/env python3
"""A returning tablet has received all bytes of its layers, and loses its relay before their merge reaches a late conflict
of a busy key, which it has edited offline too.

Expected: the write of another tablet at its site arrives within 60 s (guarantees.md, 5). Only the installation may wait for a relay.
TEST_CONTROL=1 leaves the late conflict out.
"""
import contextlib, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL, BUSY_KEY, KEY_COUNT = os.environ.get("TEST_CONTROL") == "1", "zone/busy", 300_000


class RelayLink(Link):
    """Once is_armed, it kills the relay in place of forwarding anything that follows the tablet's layers."""
    is_armed = False

    def _forward(self, source, sink, downstream):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 18):
                if downstream and self.is_armed and tablet.get_status()["snapshot_installing"]:
                    relay.kill()
                    break
                sink.sendall(data)
        self._close([source, sink])


def write_cut() -> None:
    relay.import_chain({"key": f"order/{index % 300}", "value": os.urandom(100).hex()} for index in range(4200))
    wait_for_layers(relay)


def write_offline(node: Node, key: str) -> None:
    node.flags = ["--sync-mode", "off"]
    node.start()
    node.put(key, f"written offline by {node.name}")
    stop_node(node)
    node.flags = []


relay, = start_relays(1)
author = Node("author", peers=[relay])
neighbour = Node("neighbour", peers=[relay], autostart=False)
wait_for_convergence([relay, author])
stop_node(author)
write_offline(author, "other" if IS_CONTROL else BUSY_KEY)
for index in range(40):
    relay.put(BUSY_KEY, f"version {index}")
write_cut()
link = RelayLink(relay)
tablet = Node("tablet", peers=[link, neighbour])
neighbour.start()
wait_for_convergence([relay, tablet, neighbour])
stop_node(neighbour)
require("installed layers" in read_log(tablet), "set-up: the tablet has installed no layers")
stop_node(tablet)
write_offline(tablet, BUSY_KEY)

write_cut()
author.start()
wait_for_convergence([relay, author])
stop_node(author)
relay.call("POST", "/v1/import", "".join(json.dumps({"key": f"part/{index:06d}", "value": "x"}) + "\n" for index in range(KEY_COUNT)).encode())
for _ in range(2):
    write_cut()

link.is_armed = True
tablet.start()
require(poll_until(lambda: tablet.get_status()["snapshot_installing"] or read_log(tablet).count("installed layers") > 1, 60, 0.01) is not None,
        "set-up: the tablet has not received layers")
relay.kill()
neighbour.start()
neighbour.put("site/note", "written without a relay")
tablet.call("POST", "/v1/network-changed")
require(poll_until(lambda: any(peer["connected"] for peer in tablet.get_status()["peers"] if peer["name"] == neighbour.name), 30) is not None,
        "set-up: the tablet has not connected to its neighbour")
elapsed_s = poll_until(lambda: tablet.get("site/note")[0] == 200, 60)
log_message(f"elapsed time: {elapsed_s} s;", describe_node(tablet))
finish_check([] if elapsed_s is not None else ["the tablet lacks the write of a connected tablet after 60 s"])
