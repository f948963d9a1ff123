#!/usr/bin/env python3
"""A client that pipelines valid requests on one HTTP/1.1 connection must get an answer to each of them.

The limit of 128 header fields counts the lines of all requests in one read, and then fails net/http's background read, which cancels the connection.
TEST_CONTROL=1 pipelines 20 requests at a time, which have under 128 lines in all. RELEASE names an earlier release to test.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *
import collections, re

REQUEST_COUNT = 20 if os.environ.get("TEST_CONTROL") else 100
CONNECTION_COUNT = 500


def send_pipeline(node: Node) -> bytes:
    """Returns all bytes that the node sends until it closes the connection."""
    header = f"GET /v1/kv/order HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer {TOKEN}\r\n"
    received = b""
    with socket.create_connection(("127.0.0.1", node.api_port), 10) as connection, contextlib.suppress(ConnectionError):
        connection.sendall((f"{header}\r\n" * (REQUEST_COUNT - 1) + f"{header}Connection: close\r\n\r\n").encode())
        while data := connection.recv(1 << 16):
            received += data
    return received


set_up()
release = os.environ.get("RELEASE")
relay = Node("relay", "relay", initialize=True, binary=build_release(release) if release else BINARY)
relay.put("order", "open")
failed_count, statuses = 0, collections.Counter()
for _ in range(CONNECTION_COUNT):
    codes = re.findall(rb"HTTP/1\.1 (\d+)", send_pipeline(relay))
    statuses.update(code.decode() for code in codes)
    failed_count += codes != [b"200"] * REQUEST_COUNT
log_message(dict(statuses))
finish_check([f"{failed_count} of {CONNECTION_COUNT} connections got fewer than {REQUEST_COUNT} answers with status 200: {dict(statuses)}"] if failed_count else [])
