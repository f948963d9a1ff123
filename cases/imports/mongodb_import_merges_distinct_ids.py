#!/usr/bin/env python3
"""A mongoexport dump has four documents whose `_id`s differ only in type: an ObjectId and its text as a string, and an integer and its text as a string.
MongoDB keeps them as distinct documents. `dagkv import --format mongodb` must store all four, or fail.

TEST_CONTROL=1 gives the string IDs other texts."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

SUFFIX = "-copy" if os.environ.get("TEST_CONTROL") == "1" else ""
OBJECT_ID = "65a1b2c3d4e5f60718293a4b"
DOCUMENTS = [{"_id": identifier, "number": number} for number, identifier in enumerate([{"$oid": OBJECT_ID}, OBJECT_ID + SUFFIX, 1042, "1042" + SUFFIX])]

relay, = start_relays(1)
dump = "".join(json.dumps(document) + "\n" for document in DOCUMENTS)
result = subprocess.run([BINARY, "import", "--format", "mongodb", "--data", relay.data_directory], input=dump, env=ENVIRONMENT, capture_output=True, text=True)
log_message(f"import exits with {result.returncode}: {result.stdout + result.stderr!r}")
stored_count = relay.compute_state_digest()[0]
is_correct = result.returncode != 0 or stored_count == len(DOCUMENTS)
finish_check([] if is_correct else [f"the import printed {result.stdout.strip()!r} and stored {stored_count} documents, expected {len(DOCUMENTS)} or an error"])
