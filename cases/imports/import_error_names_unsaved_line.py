#!/usr/bin/env python3
"""An import fills the disk. `dagkv import --help` says "An error names its line, and every line before that one is saved", so the
operator frees space and imports the file from the named line on. The node must then have every line. An error that names no line passes.

TEST_CONTROL=1 ends the first import with an invalid line instead."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
import re
IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
LINE_COUNT = 150_000

set_up()
disk = mount_tmpfs("disk", 600)
relay = Node("relay", "relay", initialize=True, data_directory=f"{disk}/data")
lines = [json.dumps({"key": f"order/{index:07d}", "value": base64.b64encode(os.urandom(450)).decode()}) + "\n" for index in range(LINE_COUNT)]
with open(f"{disk}/filler", "wb") as filler:
    os.posix_fallocate(filler.fileno(), 0, 1 if IS_CONTROL else 480 << 20)


def import_lines(selected_lines):
    path = f"{WORK_DIRECTORY}/orders.jsonl"
    with open(path, "w") as file:
        file.writelines(selected_lines)
    return subprocess.run([BINARY, "import", "--data", relay.data_directory, path], env=ENVIRONMENT, capture_output=True, text=True)


result = import_lines([*lines[:50_000], "{\n"] if IS_CONTROL else lines)
require(result.returncode != 0, "set-up: the first import succeeded")
log_message(result.stderr.strip())
if not (match := re.search(r"line (\d+)", result.stderr)):
    finish_check([])
os.remove(f"{disk}/filler")
wait_until(lambda: relay.send("PUT", "/v1/kv/probe", b"x")[0] == 200, 60, "set-up: the node accepts writes again")
result = import_lines(lines[int(match[1]) - 1:])
require(result.returncode == 0, f"set-up: the second import failed: {result.stderr}")
key_count = len(relay.send("GET", "/v1/kv?prefix=order/")[1].splitlines())
finish_check([f"after an import from the named line {match[1]} on, the node has {key_count} keys, expected {LINE_COUNT}"] if key_count != LINE_COUNT else [])
