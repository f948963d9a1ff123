#!/usr/bin/env python3
"""A new tablet with a grant for "north" only is seeded from its relay's backup, which docs/operations.md and docs/mobile.md offer for
any device. The relay also holds "south".

Expected: within 30 s the tablet stores only the granted datasets, and "dagkv status --until-current" and "dagkv backup" succeed on it.
A refusal of the restore or of the start passes too. TEST_CONTROL=1 starts the tablet with an empty directory.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"


@contextlib.contextmanager
def set_up_phase():
    """Prefixes the message of any failure within the block with "set-up:"."""
    try:
        yield
    except SystemExit as error:
        sys.exit(f"set-up: {error}")


def try_cli(*arguments):
    """Returns (exit code, stdout and stderr)."""
    result = subprocess.run([BINARY, *arguments], env=ENVIRONMENT, capture_output=True, text=True, timeout=120)
    return result.returncode, (result.stdout + result.stderr).strip()


def describe_dataset(name, relays, ports={}):
    """Runs "fleet dataset" against relays[0]. ports overrides the peer port of a relay, by name."""
    flags = [text for relay in relays for text in ("--relay", f"{relay.name}=127.0.0.1:{ports.get(relay.name, relay.port)}")]
    run_cli("fleet", "dataset", CA_DIRECTORY, "--data", relays[0].data_directory, "--name", name, *flags)


def grant_datasets(relay, device_name, *flags):
    run_cli("fleet", "grant", CA_DIRECTORY, "--data", relay.data_directory, "--name", device_name, *flags)


def list_datasets(node):
    return {held["name"]: held for held in node.call("GET", "/v1/datasets")["datasets"] or []}


def wait_for_dataset(nodes, name):
    """Waits until all nodes are ready in the dataset, with equal heads."""
    def has_dataset_converged():
        statuses = [list_datasets(node).get(name, {}).get("status", {}) for node in nodes]
        return all(status.get("state") == "ready" for status in statuses) and len({status["heads_digest"] for status in statuses}) == 1
    wait_until(has_dataset_converged, 60, f"convergence of the dataset {name}")


MARKER = os.urandom(16).hex().encode()


def list_files_with_marker(node):
    result = subprocess.run(["grep", "-rlaF", MARKER, "."], cwd=node.data_directory, capture_output=True, text=True)
    return result.stdout.split()


with set_up_phase():
    relays = start_relays(2)
    for name in ("north", "south"):
        describe_dataset(name, relays)
        wait_for_dataset(relays, name)
    relays[0].call("PUT", "/v1/datasets/north/kv/orders/1", b"north")
    relays[0].call("PUT", "/v1/datasets/south/attachments/orders/1/contract.pdf?wait=relay", MARKER)
    run_cli("status", "--data", relays[0].data_directory, "--until-current")
    tablet, backup_path = Node("van-1", peers=relays, autostart=False), f"{WORK_DIRECTORY}/relay.tar"
    grant_datasets(relays[0], tablet.name, "--write", "north")
    run_cli("backup", "--data", relays[0].data_directory, backup_path)

data = ["--data", tablet.data_directory]
if not IS_CONTROL and try_cli("restore", *data, backup_path)[0] != 0:
    print("the restore is refused")
    sys.exit(0)
with set_up_phase():
    tablet.start()
    wait_for_dataset([*relays, tablet], "north")
poll_until(lambda: "south" not in list_datasets(tablet), 30)
held = {name: (dataset["access"], dataset["status"]["health"]["code"]) for name, dataset in list_datasets(tablet).items()}
status_code, _ = try_cli("status", *data, "--until-current", "--timeout", "20s")
backup_code, backup_output = try_cli("backup", *data, f"{WORK_DIRECTORY}/tablet.tar")
log_message("backup:", backup_output)
paths = list_files_with_marker(tablet)
print(f"the tablet holds {held}; observed {len(paths)} files with content of south, --until-current exit code {status_code}, backup exit code {backup_code}; expected 0, 0, 0")
sys.exit(1 if paths or status_code or backup_code else 0)
