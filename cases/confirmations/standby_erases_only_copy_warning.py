#!/usr/bin/env python3
"""The fleet view must keep the unreplicated_blocks and last_contact of a tablet's last contact with any relay.

An idle tablet with two relays loses coverage silently, and writes. It reaches one relay for 2 s, too briefly for the upload, and loses coverage again.
Both relays then list it with unreplicated writes. The standby relay still has the half-open connection from before the writes.
Observed: the standby publishes that older observation as the newest, so every relay lists the only copy as "Offline" with unreplicated_blocks 0, for good.
With TEST_CONTROL=1 the standby's connection is closed at the first loss of coverage.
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


def get_relations(node):
    return {peer["name"]: peer["relation"] for peer in node.get_status()["peers"] if peer["connected"]}


relays = start_relays(2)
links = {relay.name: CellularLink(relay) for relay in relays}
tablet = Node("tablet", peers=links.values())
wait_for_convergence([*relays, tablet])
time.sleep(8)
relays[0].put("order/1", "assigned")
time.sleep(55)  # The connections become idle.
relations = get_relations(tablet)
require(sorted(relations.values()) == ["source", "standby"], f"set-up: the relations are {relations}")
source, standby = sorted(relays, key=lambda relay: relations[relay.name])

if IS_CONTROL:
    links[standby.name].set_enabled(False)
    time.sleep(0.5)
for link in links.values():
    link.drop_silently()
for index in range(WRITE_COUNT):
    tablet.call("PUT", f"/v1/kv/photo/{index}", os.urandom(500_000))
require(poll_until(lambda: source.name not in get_relations(tablet), 30) is not None, "set-up: the tablet has kept its silent source")
links[source.name].set_enabled(True)
require(poll_until(lambda: get_device(source, "tablet")["unreplicated_blocks"] == WRITE_COUNT, 30, 0.05) is not None, "set-up: the source has not seen the writes")
time.sleep(2)
links[source.name].drop_silently()
log_message("at the last contact:", get_device(source, "tablet"))

time.sleep(80)
require(tablet.get_status()["unreplicated_blocks"] == WRITE_COUNT and source.get("photo/0")[0] == 404, "set-up: a write was uploaded")
devices = {relay.name: get_device(relay, "tablet") for relay in relays}
log_message("80 s later:", devices)
print([line for line in source.send("GET", "/metrics")[1].decode().splitlines() if line.startswith("dagkv_fleet") and not line.endswith(" 0")])
finish_check([f"{name} lists unreplicated_blocks {device['unreplicated_blocks']}, although the tablet reported {WRITE_COUNT} at its last contact and has the only copy"
              for name, device in devices.items() if device["unreplicated_blocks"] != WRITE_COUNT])
