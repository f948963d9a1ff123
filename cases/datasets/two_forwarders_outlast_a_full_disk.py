#!/usr/bin/env python3
"""Two relays forward one prefix, while one has a full disk and both are killed. An offline tablet's late edits and those of a pruned tablet all count once."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from fleet import *
from fleet import _mount_points, _processes

KEY_COUNT = 10
set_up()
mount_point = f"{WORK_DIRECTORY}/disk"
os.mkdir(mount_point)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "tmpfs", mount_point], check=True)
_mount_points.append(mount_point)
first = Node("first", "relay", initialize=True, flags=["--snapshot-min-bytes=1"])
second = Node("second", "relay", peers=[first], data_directory=f"{mount_point}/data", flags=["--snapshot-min-bytes=1"])
late = Node("late", peers=[first])
relays, keys = [first, second], [f"north/{number}" for number in range(KEY_COUNT)]
expected = dict.fromkeys(keys, 0)
for key in keys:
    first.put(key, '{"count":0}')
wait_for_convergence([first, second, late])
run_cli("fleet", "dataset", CA_DIRECTORY, "--data", first.data_directory, "--name", "north",
        *(f"--relay={relay.name}=127.0.0.1:{relay.port}" for relay in relays))
late.call("PUT", "/v1/sync-mode", b'{"mode":"off"}')


def add_to_counters(node, root, round_count):
    for key in keys * round_count:
        node.call("PATCH", f"{root}/documents/{key}?add=/count:1")
        expected[key] += 1


def has_expected_counters(node):
    status, content, _ = node.send("GET", "/v1/datasets/north/documents?prefix=north/")
    return status == 200 and {record["key"]: record["value"]["count"] for record in map(json.loads, content.splitlines())} == expected


def wait_for_counters(*nodes):
    for node in nodes:
        wait_until(lambda: has_expected_counters(node), 90, f"{node.name} has the counters {expected}")


for relay in relays:
    wait_until(lambda: relay.send("GET", "/v1/datasets/north/kv")[0] == 200, 60, f"{relay.name} serves north")
    forwarder = subprocess.Popen([BINARY, "forward", "--data", relay.data_directory, "--prefix", "north/", "--to", "north"],
                                 env=ENVIRONMENT, stdout=subprocess.PIPE)
    _processes.append(forwarder)
    require(b"copied" in forwarder.stdout.readline(), f"the forwarder of {relay.name} has not started")
add_to_counters(late, "/v1", 20)
add_to_counters(first, "/v1/datasets/north", 40)
pruned = Node("pruned", peers=[first])
run_cli("fleet", "grant", CA_DIRECTORY, "--data", first.data_directory, "--name", "pruned", "--write", "north")
wait_until(lambda: pruned.send("GET", "/v1/datasets/north/kv")[0] == 200, 60, "the new tablet serves north")
add_to_counters(pruned, "/v1/datasets/north", 20)

with contextlib.suppress(OSError), open(f"{mount_point}/filler", "wb", buffering=0) as filler:
    while True:
        filler.write(bytes(1 << 20))
late.call("PUT", "/v1/sync-mode", b'{"mode":"full"}')
for relay in relays:
    add_to_counters(first, "/v1", 20)
    relay.kill()
    relay.start()
wait_for_counters(first)
os.remove(f"{mount_point}/filler")
wait_for_counters(second, pruned)

# Only the second forwarder, which has met the full disk, is left.
first.kill()
add_to_counters(second, "/v1", 1)
wait_for_counters(second, pruned)
first.start()
wait_for_counters(first)
for node in (first, second, pruned):
    wait_until(lambda: not node.send("GET", "/v1/datasets/north/conflicts")[1], 60, f"{node.name} has no conflict")
    require(node.call("POST", "/v1/verify")["ok"], f"verify reports a problem on {node.name}")
require(pruned.call("GET", "/v1/datasets/north/status")["pruned_blocks"] > 0, "the new tablet has taken no snapshot")
