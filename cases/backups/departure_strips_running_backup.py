#!/usr/bin/env python3
"""A depot's relay streams its backup to a slow reader. While the newest log file of "default" is being sent, the operator ends "default"
as in step 4 of docs/datasets.md, and the relay erases it. The backup is then restored.

Expected: the backup fails, or it has the revocation that preceded it. The control leaves "default" open."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"


def run_command(*arguments: str) -> subprocess.CompletedProcess:
    """Runs the CLI, and returns its result for any exit code."""
    return subprocess.run([BINARY, *arguments], env=ENVIRONMENT, capture_output=True, text=True, timeout=120)


def create_dataset(name: str, *relays: Node) -> None:
    flags = [flag for relay in relays for flag in ("--relay", f"{relay.name}=127.0.0.1:{relay.port}")]
    run_cli("fleet", "dataset", CA_DIRECTORY, "--data", relays[0].data_directory, "--name", name, *flags)


def list_datasets(node: Node) -> dict[str, dict]:
    return {dataset["name"]: dataset["status"] for dataset in node.call("GET", "/v1/datasets")["datasets"] or []}


def wait_for_dataset(node: Node, name: str) -> None:
    wait_until(lambda: list_datasets(node).get(name, {}).get("state") == "ready", 60, f"set-up: {name} is ready on {node.name}")


import io, tarfile

set_up()
office = Node("office", "relay", initialize=True)
depot = Node("depot", "relay", peers=[office])
Node("stolen", autostart=False)
wait_for_convergence([office, depot])
create_dataset("north", depot, office)
wait_for_dataset(office, "north")
run_cli("fleet", "revoke", CA_DIRECTORY, "--data", depot.data_directory, "--name", "stolen")
write_overwrites(office, 14 << 20)
wait_for_convergence([office, depot])

with tarfile.open(fileobj=io.BytesIO(depot.send("GET", "/v1/backup")[1])) as first_archive:
    newest_log = [entry for entry in first_archive if entry.name.startswith("log/")][-1]
log_message(f"the newest log file is {newest_log.name}, with {newest_log.size} bytes")
response = depot.open_response("GET", "/v1/backup")
content = response.read(newest_log.offset_data + 4096)
if not IS_CONTROL:
    create_dataset("default", office)
    wait_until(lambda: "default" not in list_datasets(depot) and not os.path.exists(f"{depot.data_directory}/log"), 60, "set-up: the relay erases default")
    time.sleep(1)
try:
    content += response.read()
except (OSError, http.client.HTTPException):
    print("the backup has failed")
    sys.exit(0)
archive = f"{WORK_DIRECTORY}/depot.tar"
with open(archive, "wb") as file:
    file.write(content)
office.kill()
wipe_node(depot)
if run_command("restore", "--data", depot.data_directory, archive).returncode != 0:
    print("the restore refuses the backup")
    sys.exit(0)
depot.start()
revoked_names = [revocation["name"] for revocation in depot.call("GET", "/v1/revocations")["revocations"] or []]
require(revoked_names == ["stolen"], f"the backup and its restore succeeded, and the relay has the revocations {revoked_names}; expected ['stolen'], or a failed backup")
print("the backup has the revocation")
