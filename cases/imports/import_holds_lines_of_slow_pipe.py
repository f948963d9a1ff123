#!/usr/bin/env python3
"""Pipes 100 lines into "dagkv import --batch-size 1", and keeps the pipe open. The command saves JSON Lines as they arrive,
so the first key must become readable.

TEST_CONTROL=1 closes the pipe.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

LINE_COUNT, TIMEOUT_S = 100, 20

relay, = start_relays(1)
importer = subprocess.Popen([BINARY, "import", "--data", relay.data_directory, "--batch-size", "1"], env=ENVIRONMENT, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True)
fleet._processes.append(importer)
importer.stdin.write("".join(json.dumps({"key": f"readings/{index}", "value": "1"}) + "\n" for index in range(LINE_COUNT)))
importer.stdin.flush()
if os.environ.get("TEST_CONTROL") == "1":
    importer.stdin.close()
is_saved = poll_until(lambda: relay.get("readings/0")[0] == 200, TIMEOUT_S) is not None
saved_count = len(relay.send("GET", "/v1/kv")[1].splitlines())
finish_check([] if is_saved else [f"{saved_count} of {LINE_COUNT} lines are saved after {TIMEOUT_S} s, expected at least the first"])
