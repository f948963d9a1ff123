#!/usr/bin/env python3
"""The operator repeats "fleet dataset" for "north" with --genesis, and takes the field "dataset" from the status of the wrong dataset:
first that of "default", which "dagkv status" shows without --dataset, and then that of "south".

Expected: both commands fail, and after a restart the relay serves all three datasets. TEST_CONTROL=1 passes the genesis of "north".
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from depots import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
NAMES = ["default", "north", "south"]

relay, = start_relays(1)
for name in NAMES[1:]:
    describe_dataset(name, [relay])
    wait_for_dataset([relay], name)
for name in NAMES:
    relay.call("PUT", f"/v1/datasets/{name}/kv/depot", name.encode())
geneses = {name: relay.call("GET", f"/v1/datasets/{name}/status")["dataset"] for name in NAMES}

failures = []
for source in ["north"] if IS_CONTROL else ["default", "south"]:
    command = [BINARY, "fleet", "dataset", CA_DIRECTORY, "--data", relay.data_directory, "--name", "north", f"--relay={relay.name}=127.0.0.1:{relay.port}", "--genesis", geneses[source]]
    result = subprocess.run(command, env=ENVIRONMENT, capture_output=True, text=True, timeout=60)
    if (result.returncode == 0) != (source == "north"):
        failures.append(f"the command with the genesis of {source} has exited with {result.returncode}: {result.stderr.strip()}")
    stop_node(relay)
    relay.start()
    for name in NAMES:
        if (response := relay.send("GET", f"/v1/datasets/{name}/kv/depot")[:2]) != (200, name.encode()):
            failures.append(f"after the genesis of {source}, {name} answers {response}, expected 200")
finish_check(failures)
