#!/usr/bin/env python3
"""A tablet runs without DAGKV_TOKEN, as deployed. The high bit of one byte of api-token flips while it is stopped.
As after a bad sector in that file, the commands that find the node by --data must work after a start.

TEST_CONTROL=1 flips no bit.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

relay, = start_relays(1)
del ENVIRONMENT["DAGKV_TOKEN"]
tablet = Node("tablet", peers=[relay])
run_cli("status", "--until-current", "--data", tablet.data_directory)
stop_node(tablet)
if os.environ.get("TEST_CONTROL") != "1":
    with open(f"{tablet.data_directory}/api-token", "r+b") as file:
        os.pwrite(file.fileno(), bytes([file.read(1)[0] ^ 0x80]), 0)
tablet.start()
result = subprocess.run([BINARY, "put", "order/1", "done", "--data", tablet.data_directory], env=ENVIRONMENT, capture_output=True, text=True, timeout=60)
finish_check([f"dagkv put fails: {result.stderr.strip()}"] if result.returncode else [])
