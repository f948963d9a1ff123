#!/usr/bin/env python3
"""A document that was put repeats a name in a nested object. The later member counts, so an index query must list the document under that value,
as a filtered scan does.

TEST_CONTROL=1 has the name only once.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
ORDER = '{"assignment":{"technician":"bob"}}' if IS_CONTROL else '{"assignment":{"technician":"ana","technician":"bob"}}'


def read_lines(node: Node, path: str) -> list[dict]:
    status, content, _ = node.send("GET", path)
    require(status == 200, f"set-up: {path} returned {status}")
    return [json.loads(line) for line in content.splitlines()]


relay, = start_relays(1, flags=["--index", "jobs:orders/:/assignment/technician"])
relay.put("orders/1", ORDER)
observed, expected = {}, {}
for name in ("ana", "bob"):
    observed[name] = [line["key"] for line in read_lines(relay, f"/v1/indexes/jobs?equal=%22{name}%22")]
    expected[name] = [line["key"] for line in read_lines(relay, "/v1/documents?prefix=orders/") if line["value"]["assignment"]["technician"] == name]
finish_check([] if observed == expected else [f"the index lists {observed}, expected the filtered scan's {expected}"])
