#!/usr/bin/env python3
"""An order is imported. An offline technician completes it, with the status at rank 3. The next spreadsheet changes only its address,
and is imported without --previous. The technician returns.

Expected: the order is completed, since an import hides no edit (modelling.md). TEST_CONTROL=1 passes --previous.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from documents import patch_document, read_document, set_sync_mode

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"


def import_order(name: str, address: str, *flags: str) -> None:
    with open(f"{WORK_DIRECTORY}/{name}", "w") as file:
        file.write(f"id,status,address\n1,assigned,{address}\n")
    run_cli("import", "--data", relay.data_directory, "--format", "csv", "--key", "orders/{id}", *flags, file.name)


relay, = start_relays(1)
tablet = Node("tablet", peers=[relay])
import_order("monday.csv", "1 Mill Lane")
wait_for_convergence([relay, tablet])
set_sync_mode([tablet], "off")
patch_document(tablet, "orders/1", {"status": "completed"}, status_rank=3)
import_order("tuesday.csv", "2 Mill Lane", *["--previous", f"{WORK_DIRECTORY}/monday.csv"] * IS_CONTROL)
set_sync_mode([tablet], "full")
wait_for_convergence([relay, tablet])
order, conflict_count = read_document(relay, "orders/1")
finish_check([] if order["status"] == "completed" else [f"the order is {order} with {conflict_count} conflicts, expected the status completed"])
