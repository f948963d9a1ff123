#!/usr/bin/env python3
"""An import of UTF-16 with an unpaired surrogate must be refused, like invalid UTF-8, and must not save altered keys or values.

The two keys differ only in that surrogate, as after a cut at a fixed number of code units. TEST_CONTROL=1 sends the same text as invalid UTF-8."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

relay, = start_relays(1)
text = '{"key":"note/\ud83d","value":"first"}\n{"key":"note/\ud83e","value":"second"}\n'
status, body, _ = relay.send("POST", "/v1/import", text.encode("utf-8" if os.environ.get("TEST_CONTROL") == "1" else "utf-16", "surrogatepass"))
records = [(record["key"], record["value"]) for record in map(json.loads, relay.send("GET", "/v1/kv")[1].splitlines())]
finish_check([f"the import returned {status} {body.decode().strip()}, and the store has only {ascii(records)}"] if status == 200 and len(records) < 2 else [])
