#!/usr/bin/env python3
"""A tablet that knows 60 relays is offline for over 2 minutes. Its link then returns with 2 kB/s, a round trip of 2 s and no loss. All relays are up,
and one small write waits in each direction. Both must arrive within 60 s: the tablet must not fill its link with handshakes.

It needs root, for a network namespace. TEST_CONTROL=1 has 2 relays."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from packet_link import *
enter_namespace()
from faults import *

RELAY_COUNT = 2 if os.environ.get("TEST_CONTROL") == "1" else 60
OUTAGE_S, TIMEOUT_S = 125, 60

set_up()
link, relays = PacketLink(), []
for index in range(RELAY_COUNT):
    relay = Node(f"relay-{index}", "relay", peers=relays[:1], initialize=index == 0, discovery=True, autostart=False, listen_host=LOCAL_HOST, peer_host=LOCAL_HOST)
    relay.flags = ["--advertise", f"{REMOTE_HOST}:{relay.port}"]
    link.server_ports.add(relay.port)
    relay.start()
    relays.append(relay)
wait_for_convergence(relays)
tablet = Node("tablet", peers=relays[:2], peer_host=REMOTE_HOST, discovery=True)
wait_for_convergence([relays[0], tablet])
time.sleep(10)
stop_node(tablet)
# Without discovery the relays dial only their seed, which is not behind the link.
for relay in relays:
    stop_node(relay)
time.sleep(1)
link.is_up = False
tablet.start()
outage_end = time.monotonic() + OUTAGE_S
for relay in relays:
    relay.discovery = False
    relay.start()
wait_for_convergence(relays)
relays[0].put("down", "assigned")
tablet.put("up", "done")
time.sleep(max(0, outage_end - time.monotonic()))

link.set_profile(Profile(0.016, 0.016, 2, queue_bytes=64_000))
link.is_up = True
elapsed_s = poll_until(lambda: tablet.get("down")[0] == 200 and relays[0].get("up")[0] == 200, TIMEOUT_S, 1)
log_message(f"the writes arrived after {elapsed_s} s; bytes up and down: {link.byte_counts};", describe_node(tablet))
is_late = elapsed_s is None
finish_check([f"two small writes have not crossed the link after {TIMEOUT_S} s, although it has accepted {sum(link.byte_counts)} bytes"] if is_late else [])
