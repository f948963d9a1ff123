#!/usr/bin/env python3
"""dagkv changes --dataset '*' --follow prints each write exactly once, while its relay is killed under load and gains a dataset."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from fleet import *
from fleet import _processes

set_up()
relay = Node("relay", "relay", initialize=True)
names = [f"depot-{number}" for number in range(12)]
confirmed, is_writing = set(), True


def create_dataset(name):
    run_cli("fleet", "dataset", CA_DIRECTORY, "--data", relay.data_directory, "--name", name, "--relay", f"relay=127.0.0.1:{relay.port}")


def write_keys(name):
    for number in itertools.takewhile(lambda _: is_writing, itertools.count()):
        with contextlib.suppress(OSError, http.client.HTTPException):
            if relay.send("PUT", f"/v1/datasets/{name}/kv/{number}", b"x" * 2000)[0] == 200:
                confirmed.add((name, str(number)))
        time.sleep(0.01)


def list_printed():
    with open(f"{WORK_DIRECTORY}/feed") as feed:
        # One read, since an iteration over a growing file can return a line in two parts.
        lines = [json.loads(line) for line in feed.read().split("\n")[:-1]]
    return [(line["dataset"], operation["key"]) for line in lines for operation in line.get("operations", [])]


for name in names[:-1]:
    create_dataset(name)
with open(f"{WORK_DIRECTORY}/feed", "w") as output:
    command = [BINARY, "changes", "--data", relay.data_directory, "--dataset", "*", "--follow"]
    _processes.append(subprocess.Popen(command, env=ENVIRONMENT, stdout=output, stderr=subprocess.DEVNULL))
writers = [threading.Thread(target=write_keys, args=(name,), daemon=True) for name in names]
for writer in writers:
    writer.start()
for round_number in range(4):
    printed_count = len(list_printed())
    wait_until(lambda: len(list_printed()) > printed_count + 200, 60, "the feed advances")
    relay.kill()
    relay.start()
    if round_number == 1:
        create_dataset(names[-1])
wait_until(lambda: any(name == names[-1] for name, _ in list_printed()), 60, "the feed has the new dataset")
is_writing = False
for writer in writers:
    writer.join()
stored = {(name, json.loads(line)["key"]) for name in names for line in relay.send("GET", f"/v1/datasets/{name}/kv")[1].splitlines()}
require(confirmed <= stored, f"{len(confirmed - stored)} confirmed writes are lost")
wait_until(lambda: stored <= set(list_printed()), 60, "the feed has every write")
require(sorted(list_printed()) == sorted(stored), f"the feed has {len(list_printed())} operations for {len(stored)} writes")
