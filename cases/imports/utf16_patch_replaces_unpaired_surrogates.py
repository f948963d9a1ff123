#!/usr/bin/env python3
"""A UTF-16 patch with an unpaired surrogate must be refused, as its UTF-8 or escaped form is. Observed: 200, and U+FFFD is stored.
TEST_CONTROL=1 sends the same text in UTF-8.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))


def get_document(node, key):
    """Returns (merged object or None, conflict count)."""
    status, content, headers = node.send("GET", f"/v1/documents/{key}")
    return json.loads(content) if status == 200 else None, int(headers.get("Dagkv-Conflicts", 0))


relay, = start_relays(1)
status = relay.send("PATCH", "/v1/documents/orders/1", '{"note":"\ud83d"}'.encode("utf-8" if IS_CONTROL else "utf-16", "surrogatepass"))[0]
finish_check([] if status == 400 else [f"status {status}, expected 400; the document is {get_document(relay, 'orders/1')[0]!a}"])
