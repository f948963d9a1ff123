#!/usr/bin/env python3
"""An import with --previous assigns an order to Ben. A dispatcher then assigns it to Cleo. The same import is repeated,
as importing.md advises after a failure at a later row.

Expected: the order stays assigned to Cleo, since that row was already saved. TEST_CONTROL=1 does not repeat the import.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from documents import patch_document, read_document

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"


def import_order(name: str, technician: str, *flags: str) -> None:
    with open(f"{WORK_DIRECTORY}/{name}", "w") as file:
        file.write(f"id,technician\n1,{technician}\n")
    run_cli("import", "--data", relay.data_directory, "--format", "csv", "--key", "orders/{id}", *flags, file.name)


relay, = start_relays(1)
import_order("monday.csv", "ana")
import_order("tuesday.csv", "ben", "--previous", f"{WORK_DIRECTORY}/monday.csv")
require(read_document(relay, "orders/1")[0]["technician"] == "ben", "set-up: the import has not changed the technician")
patch_document(relay, "orders/1", {"technician": "cleo"})
if not IS_CONTROL:
    import_order("tuesday.csv", "ben", "--previous", f"{WORK_DIRECTORY}/monday.csv")
order, conflict_count = read_document(relay, "orders/1")
finish_check([] if order["technician"] == "cleo" else [f"the order is {order} with {conflict_count} conflicts, expected the technician cleo"])
