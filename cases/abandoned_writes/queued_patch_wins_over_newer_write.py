#!/usr/bin/env python3
"""A relay's disk and peer link stall for some seconds. A client's batch of one patch and one put times out behind a proxy that hides the close, and so does its
retry. The client writes newer values on another relay 2 s later. When the disk recovers, those must stay the values, as they do after batches of two puts.

Observed: a retry that has waited for the first patch is dated at the end of the stall, and wins. TEST_CONTROL=1 replaces the patch by a put.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from failing_disk import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
DOCUMENT_KEY, PLAIN_KEY = "orders/1", "technicians/7/status"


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


class CloseHidingProxy(Link):
    """Keeps the connection to the node open after the client's close, as nginx does with proxy_ignore_client_abort."""

    def __init__(self, node: Node) -> None:
        super().__init__(node)
        self.target_port = node.api_port

    @staticmethod
    def _close(sockets: list[socket.socket]) -> None:
        pass


def abandon_batch(port: int, body: bytes) -> None:
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=0.5)) as connection, contextlib.suppress(TimeoutError):
        connection.request("POST", "/v1/batch", body, {"Authorization": f"Bearer {TOKEN}"})
        require(connection.getresponse() is None, "set-up: a batch was answered during the stall")


def encode_update(status: str) -> bytes:
    change = {"value": json.dumps({"status": status})} if IS_CONTROL else {"patch": {"status": status}}
    return json.dumps({"operations": [{"key": DOCUMENT_KEY, **change}, {"key": PLAIN_KEY, "value": status}]}).encode()


healthy, = start_relays(1)
disk = StallingDisk()
link = Link(healthy)
stalled = Node("stalled", "relay", peers=[link], data_directory=f"{disk.mount_point}/data")
proxy = CloseHidingProxy(stalled)
wait_for_convergence([healthy, stalled])
stalled.call("POST", "/v1/batch", encode_update("open"))
wait_for_convergence([healthy, stalled])
time.sleep(2)

try:
    disk.is_writable.clear()
    link.set_enabled(False)
    for _ in range(2):
        abandon_batch(proxy.port, encode_update("en_route"))
    time.sleep(2)
    healthy.call("POST", "/v1/batch", encode_update("done"))
    time.sleep(1)
finally:
    disk.is_writable.set()
time.sleep(2)
link.set_enabled(True)
wait_for_convergence([healthy, stalled])
log_message("history:", [(line["author"], line["value"]) for line in map(json.loads, healthy.send("GET", f"/v1/history/{PLAIN_KEY}")[1].splitlines())])
values = [version["value"] for version in healthy.call("GET", f"/v1/versions/{PLAIN_KEY}")["versions"]]
document = healthy.call("GET", f"/v1/documents/{DOCUMENT_KEY}")
is_intact = values[0] == "done" and document == {"status": "done"}
finish_check([] if is_intact else [f"the put key has the live versions {values} and the document is {document}: an abandoned batch has replaced the acknowledged 'done'"])
