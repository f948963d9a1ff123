#!/usr/bin/env python3
"""An offline tablet with unreplicated writes is upgraded from the first release. It runs the new release for 30 s, writes, and is
restarted. One bit of an earlier write then flips. An unreplicated write is stored twice, so the relay must still get every write.

TEST_CONTROL=1 upgrades the tablet before that write."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from upgrade import *
import pathlib
IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"


def restart_with_new_release(node):
    stop_node(node)
    node.binary = BINARY
    node.start()


set_up(FIRST_BINARY)
relay = Node("relay", "relay", initialize=True, binary=FIRST_BINARY)
link = Link(relay)
tablet = Node("tablet", peers=[link], binary=FIRST_BINARY)
wait_for_convergence([relay, tablet])
link.set_enabled(False)
restart_with_new_release(relay)
if IS_CONTROL:
    restart_with_new_release(tablet)
value = os.urandom(64)
tablet.call("PUT", "/v1/kv/order/1", value)
restart_with_new_release(tablet)
tablet.put("order/2", "done")
time.sleep(30)
restart_with_new_release(tablet)
time.sleep(3)
stop_node(tablet)
paths = [path for path in sorted(pathlib.Path(tablet.data_directory, "log").iterdir()) if value in path.read_bytes()]
require(paths, "set-up: the value is in no log file")
with open(paths[0], "r+b") as file:
    file.seek(file.read().find(value))
    file.write(bytes([value[0] ^ 1]))
link.set_enabled(True)
tablet.start()
poll_until(lambda: has_converged([relay, tablet]), 90)
log_message(describe_node(tablet))
status, content, _ = relay.send("GET", "/v1/kv/order/1")
finish_check([] if content == value else [f"after one flipped bit the relay answers {status} for an acknowledged write, expected its value"])
