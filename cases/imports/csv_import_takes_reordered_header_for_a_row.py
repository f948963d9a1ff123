#!/usr/bin/env python3
"""Imports two concatenated CSV files that share only the key's column, which the second file has in another position. The later header must be refused,
or the rows below it must get its names.

TEST_CONTROL=1 gives both files the same columns.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
SECOND_ROW = {"id": "2", "status": "done", "technician": "bo"} if IS_CONTROL else {"price": "9.50", "id": "2", "currency": "EUR"}
CONTENT = f"id,status,technician\n1,open,ana\n{','.join(SECOND_ROW)}\n{','.join(SECOND_ROW.values())}\n".encode()
EXPECTED = {"orders/1": {"id": "1", "status": "open", "technician": "ana"}, "orders/2": SECOND_ROW}

relay, = start_relays(1)
command = [BINARY, "import", "--data", relay.data_directory, "--format", "csv", "--key", "orders/{id}"]
result = subprocess.run(command, input=CONTENT, env=ENVIRONMENT, capture_output=True, timeout=60)
observed = {line["key"]: line["value"] for line in map(json.loads, relay.send("GET", "/v1/documents")[1].splitlines())}
is_correct = observed == (EXPECTED if result.returncode == 0 else {})
require(result.returncode == 0 or not IS_CONTROL, f"set-up: the clean file was refused: {result.stderr}")
finish_check([] if is_correct else [f"the import exited with {result.returncode} and stored {observed}, expected {EXPECTED} or a refusal"])
