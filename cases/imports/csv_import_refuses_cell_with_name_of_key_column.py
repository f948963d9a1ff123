#!/usr/bin/env python3
"""Imports one clean CSV file with the key's column "user", in which some rows have the role "user". Every row must be stored.

TEST_CONTROL=1 names that role "member".
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

ROLE = "member" if os.environ.get("TEST_CONTROL") == "1" else "user"
ROLES = {"ana": "admin", "ben": ROLE, "cleo": "guest", "dan": ROLE, "eva": ROLE, "finn": "admin", "gus": ROLE}
ROWS = [{"user": user, "role": role, "depot": "north"} for user, role in ROLES.items()]
CONTENT = "".join(",".join(cells) + "\n" for cells in [ROWS[0].keys(), *(row.values() for row in ROWS)]).encode()

relay, = start_relays(1)
command = [BINARY, "import", "--data", relay.data_directory, "--format", "csv", "--key", "users/{user}"]
result = subprocess.run(command, input=CONTENT, env=ENVIRONMENT, capture_output=True, timeout=60)
stored = [json.loads(line)["value"] for line in relay.send("GET", "/v1/documents")[1].splitlines()]
finish_check([] if stored == ROWS else [f"the import stored {len(stored)} of {len(ROWS)} rows: {result.stderr.decode().strip()}"])
