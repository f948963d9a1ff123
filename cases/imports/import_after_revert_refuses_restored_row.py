#!/usr/bin/env python3
"""The relay imports a row, a tablet imports a wrong file over it, and the operator reverts the tablet. A technician then adds a note.
Expected: an import of the first file skips its unchanged row, and one of the wrong file is refused, as without the reverted import.
TEST_CONTROL=1 omits the wrong import.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from documents import *
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"


def import_row(node, status):
    """Returns the HTTP status."""
    return node.send("POST", "/v1/import", json.dumps({"key": "order", "value": json.dumps({"id": "1", "status": status})}).encode())[0]


relay, = start_relays(1)
tablet = Node("tablet", peers=[relay])
require(import_row(relay, "open") == 200, "set-up: the first import has failed")
wait_for_convergence([relay, tablet])
require(IS_CONTROL or import_row(tablet, "wrong") == 200, "set-up: the wrong import has failed")
wait_for_convergence([relay, tablet])
run_cli("revert", "--data", relay.data_directory, "--author", tablet.name, "--since", "1h")
patch_document(relay, "order", {"note": "call first"})
actual, expected = [import_row(relay, status) for status in ("open", "wrong")], [200, 412]
finish_check([] if actual == expected else [f"the imports of the restored and the reverted row returned {actual}, expected {expected}"])
