#!/usr/bin/env python3
"""If an import refuses a value that is a JSON object and suggests a jq command, that command's output must import with unchanged values.
jq 1.6, which Debian 12 has, rounds integers above 2^53, and any jq quotes the values that are strings already."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import re
from faults import *

relay, = start_relays(1, flags=["--mdns=false"])
content = b'{"key":"meter","value":{"serial":9007199254740993}}\n{"key":"status","value":"done"}\n'
status, body, _ = relay.send("POST", "/v1/import", content)
if status != 200:
    hint = re.search(r"jq -c '([^']*)'", json.loads(body)["error"]["message"])
    if not hint:
        finish_check([])
    relay.call("POST", "/v1/import", subprocess.run(["jq", "-c", hint[1]], input=content, capture_output=True, check=True).stdout)
expected = {"meter": '{"serial":9007199254740993}', "status": "done"}
finish_check([f"{key} is {relay.get(key)[1]}, expected {value}" for key, value in expected.items() if relay.get(key)[1] != value])
