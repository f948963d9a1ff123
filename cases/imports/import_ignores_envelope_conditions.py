#!/usr/bin/env python3
"""A batch file has "dry_run": true or a condition beside its "operations", which `dagkv batch` refuses.
`dagkv import --format json` reads the same file, and must not overwrite the key either.

TEST_CONTROL=1 puts the field into the operation."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

relay, = start_relays(1)
failures = []
for field in ("dry_run", "if_absent"):
    relay.put("order/1", "done")
    operation = {"key": "order/1", "value": "open"}
    envelope = {"operations": [operation]}
    (operation if os.environ.get("TEST_CONTROL") == "1" else envelope)[field] = True
    for command in (["batch"], ["import", "--format", "json"]):
        result = subprocess.run([BINARY, *command, "--data", relay.data_directory], input=json.dumps(envelope), env=ENVIRONMENT, capture_output=True, text=True)
        if result.returncode == 0 and relay.get("order/1")[1] != "done":
            failures.append(f"dagkv {command[0]} ignores {field!r}, overwrites the value and exits with 0")
finish_check(failures)
