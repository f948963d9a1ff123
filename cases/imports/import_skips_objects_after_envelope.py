#!/usr/bin/env python3
"""A file starts with an envelope, and a later top-level object has no list of records: a plain operation after `{"operations": [...]}`, or CouchDB's error
in place of one page of a paged dump. `dagkv import` must load that object or fail. It must not skip it and report success.

TEST_CONTROL=1 puts an envelope in place of each such object."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"


def make_page(key: str) -> dict:
    return {"total_rows": 3, "offset": 0, "rows": [{"id": key, "key": key, "value": {"rev": "1-a"}, "doc": {"_id": key, "_rev": "1-a"}}]}


def check_import(format_name: str, objects: list[dict], expected_key: str) -> list[str]:
    text = "".join(json.dumps(entry) + "\n" for entry in objects)
    result = subprocess.run([BINARY, "import", "--format", format_name, "--data", relay.data_directory], input=text, env=ENVIRONMENT, capture_output=True, text=True)
    log_message(f"--format {format_name} exits with {result.returncode}: {result.stdout + result.stderr!r}")
    if result.returncode != 0 or relay.get(expected_key)[0] == 200:
        return []
    return [f"--format {format_name} exits with 0 and the key {expected_key!r} is absent, expected its value or an error"]


relay, = start_relays(1)
operation = {"key": "json/2", "value": "done"}
finish_check(check_import("json", [{"operations": [{"key": "json/1", "value": "done"}]}, {"operations": [operation]} if IS_CONTROL else operation], "json/2")
             + check_import("couchdb", [make_page("couch/1"), make_page("couch/2") if IS_CONTROL else {"error": "timeout", "reason": "The request timed out"}, make_page("couch/3")], "couch/2"))
