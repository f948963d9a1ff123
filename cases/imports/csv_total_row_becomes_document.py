#!/usr/bin/env python3
"""A report has its key in the second column, and ends with a row whose key is "Total".

Expected, by docs/importing.md: the file is refused and no key changes. At least no key "orders/Total" exists.
TEST_CONTROL=1 puts the key's column first.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"


def import_csv(node, name, content, *flags):
    with open(f"{WORK_DIRECTORY}/{name}", "wb") as file:
        file.write(content)
    command = [BINARY, "import", "--data", node.data_directory, "--format", "csv", *flags, f"{WORK_DIRECTORY}/{name}"]
    return subprocess.run(command, env=ENVIRONMENT, capture_output=True, text=True, timeout=60)


def list_documents(node):
    return {record["key"]: record["value"] for record in map(json.loads, node.send("GET", "/v1/documents")[1].splitlines())}


relay, = start_relays(1)
rows = [("depot", "order", "hours"), ("north", "1041", "3"), ("north", "1042", "5"), ("", "Total", "8")]
if IS_CONTROL:
    rows = [(order, depot, hours) for depot, order, hours in rows]
result = import_csv(relay, "report.csv", "".join(",".join(row) + "\r\n" for row in rows).encode(), "--key", "orders/{order}")
keys = list(list_documents(relay))
print(f"the import exited with {result.returncode} and wrote {keys}, expected no key orders/Total")
sys.exit(1 if "orders/Total" in keys else 0)
