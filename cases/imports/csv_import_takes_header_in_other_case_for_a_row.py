#!/usr/bin/env python3
"""Imports two concatenated CSV files whose keys have no digits. They share only the key's column, which the second file has in another position
and letter case. The later header must be refused, or the rows below it must get its names.

TEST_CONTROL=1 gives the keys digits.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

SUFFIX = "1" if os.environ.get("TEST_CONTROL") == "1" else ""
CONTENT = f"id,status,depot\nana{SUFFIX},active,north\nregion,ID,language\nsouth,ben{SUFFIX},french\n".encode()

relay, = start_relays(1)
command = [BINARY, "import", "--data", relay.data_directory, "--format", "csv", "--key", "staff/{id}"]
result = subprocess.run(command, input=CONTENT, env=ENVIRONMENT, capture_output=True, timeout=60)
require(result.returncode == 0 or b"line 3" in result.stderr, f"set-up: the import has failed for another reason: {result.stderr}")
keys = [json.loads(line)["key"] for line in relay.send("GET", "/v1/documents")[1].splitlines()]
expected = [f"staff/ana{SUFFIX}", f"staff/ben{SUFFIX}"] if result.returncode == 0 else []
finish_check([] if keys == expected else [f"the import exited with {result.returncode} and stored the keys {keys}, expected {expected}"])
