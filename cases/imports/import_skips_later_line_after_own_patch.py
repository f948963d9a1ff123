#!/usr/bin/env python3
"""One import has three lines for one key: a value, a patch, and the first value again, as a log of an order that is opened, completed and reset.
For a repeated key the later line wins, so the key must end with the last line's value, or the import must fail.

TEST_CONTROL=1 replaces the patch by a value.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
OPEN_ORDER = {"key": "orders/1", "value": '{"status":"open"}'}
COMPLETION = {"key": "orders/1", **({"value": '{"status":"completed"}'} if IS_CONTROL else {"patch": {"status": "completed"}})}

relay, = start_relays(1)
lines = "".join(json.dumps(operation) + "\n" for operation in (OPEN_ORDER, COMPLETION, OPEN_ORDER))
result = subprocess.run([BINARY, "import", "--data", relay.data_directory], input=lines, env=ENVIRONMENT, capture_output=True, text=True, timeout=60)
value = relay.get("orders/1")[1]
is_correct = result.returncode != 0 or value == OPEN_ORDER["value"]
finish_check([] if is_correct else [f"the import printed {result.stdout.strip()!r}, and the key is {value}, expected the last line's {OPEN_ORDER['value']}"])
