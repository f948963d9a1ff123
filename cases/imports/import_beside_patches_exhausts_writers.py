#!/usr/bin/env python3
"""One node imports a file of stock movements, which are additions to one counter, while a client adds to the same counter.
One process is one writer of a document. So the writer count must not grow with the client's additions, since at 4,096 the document refuses every new writer.

TEST_CONTROL=1 lets the client add to another key.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
KEY, LINE_COUNT, ADDITION_COUNT, MAX_WRITER_COUNT = "stock/depot-3", 30000, 300, 30
CLIENT_KEY = "stock/depot-4" if IS_CONTROL else KEY

relay, = start_relays(1)
with open(f"{WORK_DIRECTORY}/movements.jsonl", "w") as file:
    file.write((json.dumps({"key": KEY, "add": {"/valves": 1}}) + "\n") * LINE_COUNT)
importer = subprocess.Popen([BINARY, "import", "--data", relay.data_directory, file.name], env=ENVIRONMENT, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
fleet._processes.append(importer)
wait_until(lambda: json.loads(relay.get(KEY)[1] or "{}").get("valves", 0) > 1000, 60, "set-up: the import's first 1,000 lines")
for _ in range(ADDITION_COUNT):
    relay.call("PATCH", f"/v1/documents/{CLIENT_KEY}?add=/valves:-1", b"{}")
    time.sleep(0.005)
writer_count = relay.call("GET", f"/v1/documents/{KEY}?conflicts=true")["writer_count"]
log_message(f"writers: {writer_count}")
finish_check([] if writer_count <= MAX_WRITER_COUNT else [f"one process has left {writer_count} writers after {ADDITION_COUNT} additions of the client, expected at most {MAX_WRITER_COUNT}"])
