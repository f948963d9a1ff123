#!/usr/bin/env python3
"""A relay's disk stalls for some seconds. A client's put to that relay times out, so the client closes the connection, fails over to another
relay, and later writes a newer value there. That acknowledged value must stay, or at least remain as a conflict, when the disk recovers.

TEST_CONTROL=1 pauses the relay's process instead of its disk.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from failing_disk import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
KEY = "orders/1/status"


class StallingDisk(FailingDisk):
    """Delays each write of a sector while is_writable is clear. No request fails."""

    def __init__(self) -> None:
        self.is_writable = threading.Event()
        self.is_writable.set()
        super().__init__()

    def handle_request(self, opcode: int, inode: int, body: bytes) -> tuple[int, bytes]:
        if opcode == FUSE_WRITE:
            self.is_writable.wait(30)
        return super().handle_request(opcode, inode, body)


def abandon_put(node: Node, key: str, value: bytes) -> None:
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", node.api_port, timeout=0.5)) as connection, contextlib.suppress(TimeoutError):
        connection.request("PUT", f"/v1/kv/{key}", value, {"Authorization": f"Bearer {TOKEN}"})
        require(connection.getresponse() is None, "set-up: a put was answered during the stall")


healthy, = start_relays(1)
disk = StallingDisk()
stalled = Node("stalled", "relay", peers=[healthy], data_directory=f"{disk.mount_point}/data")
wait_for_convergence([healthy, stalled])
stalled.put(KEY, "open")
wait_for_convergence([healthy, stalled])
time.sleep(2)

try:
    if IS_CONTROL:
        stalled.process.send_signal(signal.SIGSTOP)
    else:
        disk.is_writable.clear()
    abandon_put(stalled, "orders/2/status", b"open")  # Its fsync is the one that stalls.
    abandon_put(stalled, KEY, b"en_route")
    healthy.put(KEY, "en_route")
    time.sleep(1)
    healthy.put(KEY, "done")
    time.sleep(1)
finally:
    disk.is_writable.set()
    stalled.process.send_signal(signal.SIGCONT)
time.sleep(2)
wait_for_convergence([healthy, stalled])
log_message("history:", [(line["author"], line["value"]) for line in map(json.loads, healthy.send("GET", f"/v1/history/{KEY}")[1].splitlines())])
values = [version["value"] for version in healthy.call("GET", f"/v1/versions/{KEY}")["versions"]]
finish_check([] if values[0] == "done" else [f"the live versions are {values}: a put whose connection had closed before the acknowledged 'done' has replaced it"])
