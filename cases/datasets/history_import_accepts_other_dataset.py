#!/usr/bin/env python3
"""The only relay of "north" and "south" loses its disk, and gets its statements again. The operator restores "north" from a CAR file and
runs force-ready, as docs/security.md says, but passes the file of "south".

Expected: the import fails, since the descriptor has the genesis and docs/api.md accepts only "a CARv1 file of the same dataset".
A second import, of the right file, restores "north". TEST_CONTROL=1 passes only the right file.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"


def describe_dataset(name: str) -> subprocess.CompletedProcess:
    command = [BINARY, "fleet", "dataset", CA_DIRECTORY, "--data", relay.data_directory, "--name", name, "--relay", f"{relay.name}=127.0.0.1:{relay.port}"]
    return subprocess.run(command, env=ENVIRONMENT, capture_output=True, text=True)


def try_north_command(*arguments) -> int:
    return subprocess.run([BINARY, *arguments, "--data", relay.data_directory, "--dataset", "north"], env=ENVIRONMENT).returncode


relay = start_relays(1)[0]
for name in ("north", "south"):
    require(describe_dataset(name).returncode == 0, f"set-up: the creation of {name} has failed")
    wait_until(lambda: relay.send("PUT", f"/v1/datasets/{name}/kv/depot", name.encode())[0] == 200, 30, f"set-up: a write to {name}")
    run_cli("export", "--data", relay.data_directory, "--dataset", name, "--format", "car", f"{WORK_DIRECTORY}/{name}.car")
wipe_node(relay)
relay.start()
with open(f"{CA_DIRECTORY}/statements.pem", "rb") as statements:
    relay.call("POST", "/v1/statements", statements.read())
wait_until(lambda: relay.send("GET", "/v1/datasets/north/status")[0] == 200, 30, "set-up: the dataset north")

failures = []
if not IS_CONTROL and try_north_command("import", "--format", "car", f"{WORK_DIRECTORY}/south.car") == 0:
    failures.append("the import of the history of south into north has succeeded")
if try_north_command("import", "--format", "car", f"{WORK_DIRECTORY}/north.car") != 0:
    failures.append("the import of the history of north has failed")
try_north_command("force-ready")
if (response := relay.send("GET", "/v1/datasets/north/kv/depot")[:2]) != (200, b"north"):
    failures.append(f"north answers {response}, expected (200, b'north')")
finish_check(failures)
