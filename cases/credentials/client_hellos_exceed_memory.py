#!/usr/bin/env python3
"""Large TLS ClientHello messages from a client without credentials must not kill a 256 MiB tablet.

The client stays within the documented 1,024 unauthenticated sockets, and sends one ClientHello of 64 kB on each. Its ALPN extension
has 32,000 names of one byte. TEST_CONTROL=1 sends a ClientHello of ordinary size on the same number of sockets."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

import struct

SOCKET_COUNT = int(os.environ.get("SOCKET_COUNT", 1000))
PROTOCOL_NAME_COUNT = 1 if os.environ.get("TEST_CONTROL") == "1" else 32000


def encode_vector(length_bytes, content):
    return len(content).to_bytes(length_bytes, "big") + content


def build_client_hello():
    extensions = {
        10: encode_vector(2, b"\x00\x1d"),  # supported_groups: X25519
        13: encode_vector(2, b"\x08\x07"),  # signature_algorithms: Ed25519
        16: encode_vector(2, encode_vector(1, b"dagkv/4") + encode_vector(1, b"dagkv/5") + b"\x01a" * PROTOCOL_NAME_COUNT),
        43: encode_vector(1, b"\x03\x04"),  # supported_versions: TLS 1.3
        51: encode_vector(2, b"\x00\x1d" + encode_vector(2, os.urandom(32))),  # key_share
    }
    body = (b"\x03\x03" + os.urandom(32) + b"\x00" + encode_vector(2, b"\x13\x01") + b"\x01\x00"
            + encode_vector(2, b"".join(struct.pack(">H", number) + encode_vector(2, content) for number, content in extensions.items())))
    message = b"\x01" + encode_vector(3, body)
    return b"".join(b"\x16\x03\x01" + encode_vector(2, message[offset:offset + 16384]) for offset in range(0, len(message), 16384))


relay, = start_relays(1)
tablet = Node("tablet", peers=[relay], memory_limit_bytes=TABLET_MEMORY_BYTES)
wait_for_convergence([relay, tablet])
client_hello, connections, peak_rss_mib = build_client_hello(), [], 0
while len(connections) < SOCKET_COUNT and tablet.process.poll() is None:
    connections.append(connection := socket.socket())
    connection.settimeout(0.1)
    with contextlib.suppress(OSError, StopIteration):
        connection.connect(("127.0.0.1", tablet.port))
        connection.sendall(client_hello)
        peak_rss_mib = tablet.get_peak_rss_mib()
    time.sleep(0.005)
time.sleep(3)
log_message(f"{len(connections)} sockets, {len(connections) * len(client_hello) / 1e6:.1f} MB sent, peak RSS {peak_rss_mib:.0f} MiB")
finish_check([f"OOM kill after {len(connections)} ClientHello messages of {len(client_hello)} B without credentials"] if count_oom_kills(tablet) else [])
