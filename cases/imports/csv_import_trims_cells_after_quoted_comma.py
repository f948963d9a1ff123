#!/usr/bin/env python3
"""Imports a CSV file whose header has no space after its separator, but has a comma and a space within a quoted name.
The leading spaces of a cell must be kept.

TEST_CONTROL=1 has no comma in the name.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
COLUMN = "Part as listed" if IS_CONTROL else "Part, as listed"
CONTENT = f'id,"{COLUMN}"\n1,  0042\n'.encode()
EXPECTED = {"orders/1": {"id": "1", COLUMN: "  0042"}}

relay, = start_relays(1)
command = [BINARY, "import", "--data", relay.data_directory, "--format", "csv", "--key", "orders/{id}"]
result = subprocess.run(command, input=CONTENT, env=ENVIRONMENT, capture_output=True, timeout=60)
observed = {line["key"]: line["value"] for line in map(json.loads, relay.send("GET", "/v1/documents")[1].splitlines())}
is_correct = observed == (EXPECTED if result.returncode == 0 else {})
require(result.returncode == 0 or not IS_CONTROL, f"set-up: the clean file was refused: {result.stderr}")
finish_check([] if is_correct else [f"the import exited with {result.returncode} and stored {observed}, expected {EXPECTED} or a refusal"])
