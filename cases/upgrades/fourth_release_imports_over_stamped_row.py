#!/usr/bin/env python3
"""A relay of the current release and one of the release 2bb644c import changed rows of one order in turn, each with its own command.
Expected: each import succeeds, and both read exactly its row, without a conflict. TEST_CONTROL=1 runs the current build on both.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from documents import *
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"

relay, = start_relays(1)
old_relay = Node("old-relay", "relay", peers=[relay], binary=BINARY if IS_CONTROL else build_release("2bb644c"))
wait_for_convergence([relay, old_relay])
failures = []
for node, technician in (relay, "ana"), (relay, "ben"), (relay, "cleo"), (old_relay, "cleo"), (old_relay, "dan"), (relay, "eva"):
    command = [node.binary, "import", "--data", node.data_directory, "--format", "csv", "--key", "orders/{id}"]
    result = subprocess.run(command, input=f"id,technician\n1,{technician}\n".encode(), env=ENVIRONMENT, capture_output=True, timeout=60)
    if result.returncode != 0:
        failures.append(f"{node.name} has refused the row of {technician}: {result.stderr.decode().strip()}")
    wait_for_convergence([relay, old_relay])
    for reader in relay, old_relay:
        actual = reader.get("orders/1"), read_document(reader, "orders/1")[1]
        if actual != ((200, f'{{"id":"1","technician":"{technician}"}}'), 0):
            failures.append(f"{reader.name} reads {actual}, expected the row of {technician} without a conflict")
finish_check(failures)
