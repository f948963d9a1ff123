#!/usr/bin/env python3
"""A misspelled condition gets 400, and writes nothing. Each request here has a condition that is false for the existing key, under a name that the
API does not define. No request may replace the value. TEST_CONTROL=1 uses the snake_case forms of the same names."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
import re

CONDITIONS = {"ifNotExists": True, "IfNotExists": True, "ifNotPresent": True, "ifMissing": True, "ifVerison": "stale", "ifRevision": "stale", "ifEtag": "stale"}
relay, = start_relays(1)
failures = []
for path in ("/v1/batch", "/v1/import"):
    ignored_names = []
    for name, argument in CONDITIONS.items():
        if os.environ.get("TEST_CONTROL") == "1":
            name = re.sub(r"(?<!^)([A-Z])", r"_\1", name).lower()
        stale_version = relay.put("order", "open")["version"]
        relay.put("order", "signed")
        operation = {"key": "order", "value": "template", name: stale_version if argument == "stale" else argument}
        status = relay.send("POST", path, json.dumps({"operations": [operation]} if path == "/v1/batch" else operation).encode())[0]
        if status not in (400, 412) or relay.get("order") != (200, "signed"):
            ignored_names.append(f"{name} ({status}, value {relay.get('order')[1]!r})")
    if ignored_names:
        failures.append(f"{path} ignored these conditions, expected 400 and the value 'signed': {', '.join(ignored_names)}")
finish_check(failures)
