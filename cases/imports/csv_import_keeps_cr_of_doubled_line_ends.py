#!/usr/bin/env python3
"""Imports a CSV file whose rows end with CR CR LF, as Python's csv module writes them on Windows to a file in text mode.
It must read like the clean file, or be refused.

TEST_CONTROL=1 ends the rows with CR LF.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
CONTENT = b"id,status\n1,open\n2,done\n".replace(b"\n", b"\r\n" if IS_CONTROL else b"\r\r\n")
EXPECTED = {"orders/1": {"id": "1", "status": "open"}, "orders/2": {"id": "2", "status": "done"}}

relay, = start_relays(1)
command = [BINARY, "import", "--data", relay.data_directory, "--format", "csv", "--key", "orders/{id}"]
result = subprocess.run(command, input=CONTENT, env=ENVIRONMENT, capture_output=True, timeout=60)
observed = {line["key"]: line["value"] for line in map(json.loads, relay.send("GET", "/v1/documents")[1].splitlines())}
is_correct = observed == (EXPECTED if result.returncode == 0 else {})
require(result.returncode == 0 or not IS_CONTROL, f"set-up: the clean file was refused: {result.stderr}")
finish_check([] if is_correct else [f"the import exited with {result.returncode} and stored {observed}, expected {EXPECTED} or a refusal"])
