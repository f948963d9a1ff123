#!/usr/bin/env python3
"""dagkv forward and its relay are killed at random moments, while both datasets are written. No edit is lost, doubled or revived."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from fleet import *
from fleet import _processes

KEY_COUNT, ROUND_COUNT = 20000, 16
set_up()
relay = Node("relay", "relay", initialize=True)
data = ["--data", relay.data_directory]
run_cli("fleet", "dataset", CA_DIRECTORY, *data, "--name", "north", "--relay", f"relay=127.0.0.1:{relay.port}")
relay.import_chain({"key": f"north/{number:05d}", "value": '{"count":0}'} for number in range(KEY_COUNT))
generator = random.Random(1)
expected = {f"north/{number:05d}": {"count": 0} for number in range(KEY_COUNT)}


def read_destination():
    return {record["key"]: record for record in map(json.loads, relay.send("GET", "/v1/datasets/north/documents")[1].splitlines())}


def edit_keys(copied_count):
    for _ in range(20):
        key = f"north/{generator.randrange(40) * KEY_COUNT // 40:05d}"
        root = generator.choice(["/v1", "/v1/datasets/north"]) if int(key[-5:]) < copied_count else "/v1"
        relay.call("PATCH", f"{root}/documents/{key}?add=/count:1")
        expected[key]["count"] += 1
    key = f"north/{generator.randrange(KEY_COUNT // 2) * 2 + 1:05d}"
    relay.delete(key)
    expected.pop(key, None)


partial_count = 0
for round_number in range(ROUND_COUNT):
    copied_count = len(read_destination())
    partial_count += 0 < copied_count < len(expected) - ROUND_COUNT
    forwarder = subprocess.Popen([BINARY, "forward", *data, "--prefix", "north/", "--to", "north"], env=ENVIRONMENT, stdout=subprocess.DEVNULL)
    _processes.append(forwarder)
    if round_number < ROUND_COUNT // 2:
        next_key = f"north/{min(copied_count + 1000, KEY_COUNT - 2) // 2 * 2:05d}"
        wait_until(lambda: relay.send("GET", f"/v1/datasets/north/kv/{next_key}")[0] == 200, 60, "the copy advances", 0.002)
    else:
        edit_keys(copied_count)
    time.sleep(generator.random() * 0.02)
    if round_number % 2:
        relay.kill()
        relay.start()
    forwarder.kill()
    forwarder.wait()
    edit_keys(copied_count)

run_cli("forward", *data, "--prefix", "north/", "--to", "north", "--follow=false")
records = read_destination()
incorrect = [(key, records.get(key), expected.get(key)) for key in {*records, *expected} if records.get(key, {}).get("value") != expected.get(key)]
require(not incorrect, f"{len(incorrect)} keys differ, such as {incorrect[:2]}")
require(not relay.send("GET", "/v1/datasets/north/conflicts")[1], "the destination has conflicts")
repeated = json.loads(run_cli("forward", *data, "--prefix", "north/", "--to", "north", "--follow=false", "--json"))
require(repeated["versions"] == 0, f"a repeated copy writes {repeated}")
require(relay.call("POST", "/v1/verify")["ok"], "verify reports a problem")
print(f"{partial_count} of {ROUND_COUNT} rounds started from a partial copy")
