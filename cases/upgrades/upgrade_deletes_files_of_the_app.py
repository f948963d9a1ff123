#!/usr/bin/env python3
"""An app keeps files of its own in the data directory of the third release. Before the upgrade it moves them out of attachments/ and pinned/,
which are the two directories that the changelog names.

Expected: the upgrade keeps the other files, or refuses to start. The control restarts the third release."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"


def run_command(*arguments: str) -> subprocess.CompletedProcess:
    """Runs the CLI, and returns its result for any exit code."""
    return subprocess.run([BINARY, *arguments], env=ENVIRONMENT, capture_output=True, text=True, timeout=120)


earlier_binary = build_release("47eee03")
set_up(earlier_binary)
relay = Node("relay", "relay", initialize=True, binary=earlier_binary)
relay.put("orders/1", "open")
stop_node(relay)
paths = ["indexes/search.db", "datasets/photos/fan.jpg"]
for path in paths:
    os.makedirs(os.path.dirname(f"{relay.data_directory}/{path}"))
    with open(f"{relay.data_directory}/{path}", "wb") as file:
        file.write(b"a file of the app")
if not IS_CONTROL:
    relay.binary = BINARY
with contextlib.suppress(SystemExit):  # A refused start is correct.
    relay.start()


def list_removed_paths() -> list[str]:
    return [path for path in paths if not os.path.exists(f"{relay.data_directory}/{path}")]


poll_until(lambda: list_removed_paths() == paths, 8)
require(not list_removed_paths(), f"the start has deleted {list_removed_paths()}; expected no file of the app to be deleted")
print("the files are kept")
