#!/usr/bin/env python3
"""A "dagkv put", which has a ticket, waits in a proxy's queue, and its user interrupts it. The user then imports a file with the key's old value,
which is acknowledged. When the proxy delivers the put, the node must refuse it, and the key must keep the imported value.

TEST_CONTROL=1 imports a value that the key does not already have.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
KEY, IMPORTED_VALUE = "prices/valve", "11" if IS_CONTROL else "10"


class QueueingProxy:
    """Forwards GET requests at once, and queues the first other request until deliver_request."""

    def __init__(self, node: Node) -> None:
        self.node, self.port, self.queued_request, self.has_request = node, allocate_port(), b"", threading.Event()
        self.listener = socket.create_server(("127.0.0.1", self.port))
        threading.Thread(target=self.serve_requests, daemon=True).start()

    def serve_requests(self) -> None:
        for _ in range(10):
            self.client, _ = self.listener.accept()
            with self.client.makefile("rb") as stream:
                request_line = stream.readline()
                headers = http.client.parse_headers(stream)
                body = stream.read(int(headers.get("Content-Length", 0)))
            request = request_line + "".join(f"{name}: {value}\r\n" for name, value in headers.items()).encode() + b"Connection: close\r\n\r\n" + body
            if not request_line.startswith(b"GET "):
                self.queued_request = request
                self.has_request.set()
                return
            self.client.sendall(self.forward_request(request))
            self.client.close()

    def forward_request(self, request: bytes) -> bytes:
        with socket.create_connection(("127.0.0.1", self.node.api_port), timeout=30) as upstream, upstream.makefile("rb") as stream:
            upstream.sendall(request)
            return stream.read()

    def deliver_request(self) -> int:
        return int(self.forward_request(self.queued_request).split()[1])


relay, = start_relays(1)
relay.put(KEY, "10")
proxy = QueueingProxy(relay)
put = subprocess.Popen([BINARY, "put", "--api", f"127.0.0.1:{proxy.port}", KEY, "999"], env=ENVIRONMENT, stderr=subprocess.DEVNULL)
has_request = proxy.has_request.wait(30)
put.send_signal(signal.SIGINT)
require(put.wait(30) != 0 and has_request and b"ticket=" in proxy.queued_request, "set-up: the put was not queued with a ticket")

with open(f"{WORK_DIRECTORY}/prices.jsonl", "w") as file:
    file.write(json.dumps({"key": KEY, "value": IMPORTED_VALUE}) + "\n")
log_message(run_cli("import", "--data", relay.data_directory, file.name).strip())
require(relay.get(KEY) == (200, IMPORTED_VALUE), "set-up: the key lacks the imported value")

status = proxy.deliver_request()
values = [version["value"] for version in relay.call("GET", f"/v1/versions/{KEY}")["versions"]]
finish_check([] if values[0] == IMPORTED_VALUE else [f"the abandoned put got {status}, and the live versions are {values}, expected the later import's {IMPORTED_VALUE!r}"])
