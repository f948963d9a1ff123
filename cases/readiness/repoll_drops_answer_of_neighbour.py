#!/usr/bin/env python3
"""A wiped tablet must become ready if its neighbour answers 3 s late, and another tablet has just left the relay during an upload.

The neighbour is paused right after it has connected. Nothing is written afterwards, and all three nodes have equal heads. TEST_CONTROL=1 leaves out the upload.
"""
from collections.abc import Callable
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))


class Uplink(Link):
    """A Link whose rate limits the bytes towards the target."""

    def _forward(self, source: socket.socket, sink: socket.socket, downstream: bool) -> None:
        super()._forward(source, sink, not downstream)


def wait_for_set_up(predicate: Callable[[], bool], description: str) -> None:
    require(poll_until(predicate, 60, 0.02) is not None, f"set-up: timeout: {description}")


class DelayedLink(Link):
    """A Link that delays each read towards the target by 0.3 s."""

    def _forward(self, source: socket.socket, sink: socket.socket, downstream: bool) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 18):
                time.sleep(0 if downstream else 0.3)
                sink.sendall(data)
        self._close([source, sink])


relay, = start_relays(1)
uplink = Uplink(relay, 20_000)
neighbour, leaver = Node("neighbour", peers=[relay]), Node("leaver", peers=[uplink])
wiped = Node("wiped", peers=[relay, DelayedLink(neighbour)])
relay.put("order/1", "open")
wait_for_convergence([relay, neighbour, leaver, wiped])
time.sleep(5)
wipe_node(wiped)
if not IS_CONTROL:
    uplink.set_enabled(False)
    leaver.call("PUT", "/v1/kv/photo", os.urandom(500_000))
    uplink.set_enabled(True)
    wait_for_set_up(lambda: relay.get_status()["lag_blocks"] > 0, "the start of the upload")
time.sleep(3)
leaver.kill()
uplink.set_enabled(False)
wait_for_set_up(lambda: not any(peer["connected"] and peer["name"] == "leaver" for peer in relay.get_status()["peers"]), "the disconnection of leaver")
time.sleep(13.3)  # The relay stops waiting for the upload after 15 s.
wiped.start()
wait_for_set_up(lambda: any(peer["connected"] and peer["name"] == "neighbour" for peer in wiped.get_status()["peers"]), "the connection to neighbour")
time.sleep(0.1)
neighbour.process.send_signal(signal.SIGSTOP)
for _ in range(6):
    log_message(wiped.get_status().get("awaited_devices"))
    time.sleep(0.5)
neighbour.process.send_signal(signal.SIGCONT)
elapsed_s = poll_until(lambda: has_converged([relay, neighbour, wiped]), 90)
log_message(f"ready after {elapsed_s} s;", describe_node(wiped), [(peer["name"], peer["connected"]) for peer in wiped.get_status()["peers"]])
finish_check([] if elapsed_s is not None else [f"wiped is not ready 90 s after the pause, and waits for {wiped.get_status().get('awaited_devices')}"])
