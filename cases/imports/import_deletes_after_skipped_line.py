#!/usr/bin/env python3
"""An import renames two keys: one line puts each value under its new name, and a later line deletes the old name. One new name has been patched,
so the command skips that put. Expected: each value keeps one of its names. TEST_CONTROL=1 omits the patch.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from documents import *
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
KEY_COUNT = 2
relay, = start_relays(1)
for index in range(KEY_COUNT):
    relay.put(f"open/{index}", f"order {index}")
if not IS_CONTROL:
    patch_document(relay, "archive/0", {"note": "call first"})
with open(f"{WORK_DIRECTORY}/rename.jsonl", "w") as file:
    for index in range(KEY_COUNT):
        print(json.dumps({"key": f"archive/{index}", "value": f"order {index}"}), file=file)
        print(json.dumps({"key": f"open/{index}", "delete": True}), file=file)
result = subprocess.run([BINARY, "import", f"{WORK_DIRECTORY}/rename.jsonl", "--data", relay.data_directory], env=ENVIRONMENT, capture_output=True, text=True, timeout=120)
log_message(f"dagkv import exited with {result.returncode}:", (result.stdout + result.stderr).strip())
require((result.returncode == 0) == IS_CONTROL, f"set-up: the import exited with {result.returncode}")
lost = [index for index in range(KEY_COUNT) if f"order {index}" not in (relay.get(f"open/{index}")[1], relay.get(f"archive/{index}")[1])]
finish_check([f"order {index} has neither name, since the delete after its skipped put was saved" for index in lost])
