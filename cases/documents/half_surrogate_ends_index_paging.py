#!/usr/bin/env python3
"""An app truncates a summary in the middle of an emoji, so one of 9 orders has half a surrogate pair in its indexed member.
A client pages through the index, and repeats the last document's member and key in start_after, as docs/indexes.md says.

Expected: the pages list each stored order once. A refusal of the put also passes.
TEST_CONTROL=1 keeps the whole emoji.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"

relay, = start_relays(1, flags=["--index", "summary:orders/:/summary"])
expected = []
for number in range(9):
    suffix = "" if number != 2 else "\U0001f527" if IS_CONTROL else "\ud83d"
    if relay.send("PUT", f"/v1/kv/orders/{number}", json.dumps({"summary": f"Visit {number} {suffix}"}).encode())[0] == 200:
        expected.append(f"orders/{number}")
require(len(expected) >= 8, f"set-up: {len(expected)} puts succeeded, expected at least 8")

keys, parameters = [], {"limit": 3}
for _ in range(10):
    status, content, _ = relay.send("GET", "/v1/indexes/summary?" + urllib.parse.urlencode(parameters))
    if status != 200 or not content.strip():
        break
    page = [json.loads(line) for line in content.splitlines()]
    keys += [record["key"] for record in page]
    parameters["start_after"] = json.dumps([page[-1]["value"]["summary"], keys[-1]])
print(f"the pages list {len(keys)} orders and end with the status {status} {content[:120]}, expected {len(expected)} orders and 200")
sys.exit(0 if (keys, status) == (expected, 200) else 1)
