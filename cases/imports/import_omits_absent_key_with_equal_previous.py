#!/usr/bin/env python3
"""An importer sends each row with its "previous" value. One row is unchanged, and its key has never been written.

Expected: "If the key has no value, all of Value is written", or else the import reports an error.
TEST_CONTROL=1 sends the same operation as a batch.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

ROW = {"status": "open"}
OPERATION = {"key": "orders/1", "value": json.dumps(ROW), "previous": ROW}

relay, = start_relays(1)
path, body = ("/v1/batch", {"operations": [OPERATION]}) if os.environ.get("TEST_CONTROL") == "1" else ("/v1/import", OPERATION)
status, content, _ = relay.send("POST", path, json.dumps(body).encode())
is_lost = status == 200 and relay.get(OPERATION["key"])[0] == 404
finish_check([f"{path} returned {content.decode().strip()}, and the key is absent"] if is_lost else [])
