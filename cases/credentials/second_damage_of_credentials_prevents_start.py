#!/usr/bin/env python3
"""Damage zeroes a relay's credentials file, and a start repairs it from its copy. After another start, the same damage recurs.

Expected: the relay starts again, since the copy is intact and "a start repairs damage" from it.
TEST_CONTROL=1 leaves out the first damage."""
import os, pathlib, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *


def zero_credentials() -> None:
    """Damage keeps the size and the modification time."""
    info = credentials_file.stat()
    credentials_file.write_bytes(bytes(info.st_size))
    os.utime(credentials_file, ns=(info.st_atime_ns, info.st_mtime_ns))


relay, = start_relays(1)
relay.call("PUT", "/v1/kv/order/1", b"open")
stop_node(relay)
credentials_file = pathlib.Path(relay.credentials)
if os.environ.get("TEST_CONTROL") != "1":
    zero_credentials()
for _ in range(2):
    relay.start()
    stop_node(relay)
require(credentials_file.read_bytes() == pathlib.Path(f"{relay.credentials}.copy.pem").read_bytes(), "set-up: the file differs from its copy")
zero_credentials()

with subprocess.Popen(relay.process.args, env=ENVIRONMENT, stderr=subprocess.DEVNULL) as process:
    try:
        wait_until(lambda: process.poll() is not None or relay.get("order/1")[0] == 200, 30, "set-up: the relay starts or exits")
        failures = [] if process.poll() is None else ["the relay does not start, although the copy of its credentials is intact"]
    finally:
        process.kill()
finish_check(failures)
