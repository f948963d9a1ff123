#!/usr/bin/env python3
"""A patch is abandoned behind a proxy while a relay's disk stalls. Its client puts a newer document on another relay 2 s later, and a tablet that has not seen
that put patches another member. The delayed patch must be refused, so that the put stays a live version.

Observed: the guard compares only with the winner's origin, so the delayed patch supersedes the put. TEST_CONTROL=1 abandons a put instead of a patch.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from failing_disk import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
KEY = "orders/1"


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


healthy, = start_relays(1)
disk = StallingDisk()
stalled = Node("stalled", "relay", peers=[healthy], data_directory=f"{disk.mount_point}/data")
tablet = Node("tablet", peers=[healthy])
nodes = [healthy, stalled, tablet]
proxy = CloseHidingProxy(stalled)
healthy.put(KEY, '{"status":"open"}')
wait_for_convergence(nodes)
tablet.call("PUT", "/v1/sync-mode", b'{"mode":"upload_only"}')
time.sleep(2)

change = {"value": '{"status":"en_route"}'} if IS_CONTROL else {"patch": {"status": "en_route"}}
try:
    disk.is_writable.clear()
    abandon_batch(proxy.port, b'{"operations":[{"key":"orders/2","value":"open"}]}')  # Its fsync is the one that stalls.
    abandon_batch(proxy.port, json.dumps({"operations": [{"key": KEY, **change}]}).encode())
    time.sleep(2)
    newer_version = healthy.put(KEY, '{"status":"done"}')["version"]
    time.sleep(0.1)
    tablet.call("PATCH", f"/v1/documents/{KEY}?wait=relay", b'{"note":"gate code 12"}')
    time.sleep(2)
finally:
    disk.is_writable.set()
time.sleep(2)
tablet.call("PUT", "/v1/sync-mode", b'{"mode":"full"}')
wait_for_convergence(nodes)
live = healthy.call("GET", f"/v1/versions/{KEY}")["versions"]
document = healthy.call("GET", f"/v1/documents/{KEY}")
is_intact = any(version["version"] == newer_version for version in live)
finish_check([] if is_intact else [f"an abandoned patch has superseded the newer, acknowledged put: {len(live)} live version, and the document is {document}"])
