#!/usr/bin/env python3
"""A CSV row is imported, and its serial number is patched. The row is then imported again with another serial number, for which the document's text
has the same CRC-32. The import must save the new number, or stop because the key has been patched.

TEST_CONTROL=1 uses a number with another CRC-32.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
FIRST_SERIAL, SECOND_SERIAL = "plumless", "buckaroo" if IS_CONTROL else "buckeroo"


def import_row(node: Node, serial: str) -> subprocess.CompletedProcess:
    command = [BINARY, "import", "--data", node.data_directory, "--format", "csv", "--key", "parts/{id}"]
    return subprocess.run(command, input=f"id,serial\n1,{serial}\n", env=ENVIRONMENT, capture_output=True, text=True, timeout=60)


relay, = start_relays(1)
require(import_row(relay, FIRST_SERIAL).returncode == 0, "set-up: the first import failed")
relay.call("PATCH", "/v1/documents/parts/1", b'{"serial":"unknown"}')
result = import_row(relay, SECOND_SERIAL)
serial = relay.call("GET", "/v1/documents/parts/1")["serial"]
is_correct = result.returncode != 0 or serial == SECOND_SERIAL
finish_check([] if is_correct else [f"the import printed {result.stdout.strip()!r}, and the serial is {serial!r}, expected {SECOND_SERIAL!r} or a refusal"])
