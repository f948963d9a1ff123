#!/usr/bin/env python3
"""A patch is abandoned behind a proxy while a relay's disk stalls. 1.4 s later, on another relay, its client reads the value, changes that member and puts the value.
A batch with a patch of another member began there before the put, and commits after it, since it waits for an import of its other key. The abandoned patch must be refused.

Observed: the search for a newer put ends at the batch, whose block is dated within the grace period. All clocks are correct. TEST_CONTROL=1 omits the import.
"""
import concurrent.futures, os, sys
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
proxy = CloseHidingProxy(stalled)
healthy.call("PATCH", f"/v1/documents/{KEY}", b'{"status":"open"}')
wait_for_convergence([healthy, stalled])
time.sleep(2)

try:
    disk.is_writable.clear()
    abandon_batch(proxy.port, b'{"operations":[{"key":"orders/2","value":"open"}]}')  # Its fsync is the one that stalls.
    start_time = time.time()
    abandon_batch(proxy.port, json.dumps({"operations": [{"key": KEY, "patch": {"status": "en_route"}}]}).encode())
    with concurrent.futures.ThreadPoolExecutor() as pool:
        if not IS_CONTROL:
            pool.submit(healthy.import_chain, [{"key": "counter", "value": str(index)} for index in range(2000)])
        time.sleep(max(0, start_time + 0.75 - time.time()))
        operations = [{"key": KEY, "patch": {"note": "final"}}, {"key": "counter", "value": "0"}]
        batch = pool.submit(healthy.call, "POST", "/v1/batch", json.dumps({"operations": operations}).encode())
        time.sleep(max(0, start_time + 1.4 - time.time()))
        healthy.put(KEY, healthy.get(KEY)[1].replace('"open"', '"cancelled"'))
        batch.result()
    require(healthy.call("GET", f"/v1/documents/{KEY}") == {"status": "cancelled", "note": "final"}, "set-up: the put or the batch is not visible")
    time.sleep(2)
finally:
    disk.is_writable.set()
time.sleep(2)
wait_for_convergence([healthy, stalled])
document = healthy.call("GET", f"/v1/documents/{KEY}")
live = healthy.call("GET", f"/v1/versions/{KEY}")["versions"]
finish_check([] if document == {"status": "cancelled", "note": "final"} else [f"an abandoned patch has replaced the newer put: {len(live)} live versions, and the document is {document}"])
