#!/usr/bin/env python3
"""An import of 1 MB waits for ?after=, or for the tablet's only import slot. Its client closes the connection, and 3 s later saves a newer
value of the first key. When the wait ends, the newer value must stay. TEST_CONTROL=1 abandons imports of 10 kB."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

LINE_COUNT = 200 if os.environ.get("TEST_CONTROL") == "1" else 20000


def encode_lines(prefix: str, line_count: int) -> bytes:
    return "".join(json.dumps({"key": f"{prefix}/{index}", "value": "en_route"}) + "\n" for index in range(line_count)).encode()


def send_import(node: Node, query: str, body: bytes, content_length: int) -> socket.socket:
    connection = socket.create_connection(("127.0.0.1", node.api_port), timeout=2)
    header = f"POST /v1/import{query} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {TOKEN}\r\nContent-Length: {content_length}\r\n\r\n"
    with contextlib.suppress(TimeoutError):
        connection.sendall(header.encode() + body)
    return connection


def abandon_import_and_put(node: Node, query: str, prefix: str) -> None:
    body = encode_lines(prefix, LINE_COUNT)
    with send_import(node, query, body, len(body)):
        time.sleep(1)
    time.sleep(3)
    require(node.get(f"{prefix}/0")[0] == 404, "set-up: the abandoned import did not wait")
    node.put(f"{prefix}/0", "done")


relay, = start_relays(1)
link = Link(relay)
tablet = Node("tablet", peers=[link])
wait_for_convergence([relay, tablet])
link.set_enabled(False)
position = relay.put("schedule", "assigned")["position"]
abandon_import_and_put(tablet, f"?after={position}&timeout=120", "orders/after")
link.set_enabled(True)
wait_until(lambda: tablet.get("schedule")[0] == 200, 60, "set-up: the awaited write on the tablet")
time.sleep(2)

other_body = encode_lines("assets", 2)
with send_import(tablet, "", other_body[:-1], len(other_body)) as other_import:
    time.sleep(0.5)
    abandon_import_and_put(tablet, "", "orders/slot")
    other_import.sendall(other_body[-1:])
    time.sleep(3)
wait_for_convergence([relay, tablet])
finish_check([f"the acknowledged value 'done' of {key} became {value!r}, by an import whose connection had closed 3 s before that write"
              for key in ("orders/after/0", "orders/slot/0") if (value := relay.get(key)[1]) != "done"])
