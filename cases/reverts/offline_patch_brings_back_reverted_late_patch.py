#!/usr/bin/env python3
"""A faulty device patches an order offline, while an import changes another member. A tablet takes their merge offline, and completes the order.
The faulty device is reverted, and the tablet returns.

Expected: the reverted edit stays undone (changes.md). With TEST_CONTROL=1 the faulty device has the changed row before its patch.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from documents import *
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"


def import_order(technician: str) -> None:
    with open(f"{WORK_DIRECTORY}/orders.csv", "w") as file:
        file.write(f"id,technician,phone\n1,{technician},555\n")
    run_cli("import", "--data", relay.data_directory, "--format", "csv", "--key", "orders/{id}", file.name)


relay, = start_relays(1)
faulty, tablet = Node("faulty", peers=[relay]), Node("tablet", peers=[relay])
import_order("ana")
wait_for_convergence([relay, faulty, tablet])
set_sync_mode([faulty], "full" if IS_CONTROL else "off")
import_order("ben")
wait_for_convergence([relay, tablet] + [faulty] * IS_CONTROL)
patch_document(faulty, "orders/1", {"phone": "wrong"})
set_sync_mode([faulty], "full")
wait_for_convergence([relay, faulty, tablet])
set_sync_mode([tablet], "off")
run_cli("revert", "--data", relay.data_directory, "--author", faulty.name, "--since", "1h")
patch_document(tablet, "orders/1", {"status": "completed"})
set_sync_mode([tablet], "full")
wait_for_convergence([relay, tablet])
actual, expected = read_document(relay, "orders/1"), ({"id": "1", "technician": "ben", "phone": "555", "status": "completed"}, 0)
finish_check([] if actual == expected else [f"the order and its conflict count are {actual}, expected {expected}"])
