#!/usr/bin/env python3
"""The only relay is backed up with "dagkv backup --dataset north" (docs/api.md: a backup covers one dataset if it names it). The relay loses
its disk, and is restored from that file. The operator sends statements.pem to it, and uses force-ready for any dataset that is not ready.
A tablet without a grant for "north" is then enrolled.

Expected: the backup or the restore is refused, or the relay serves the order in "north". The tablet never gets it.
TEST_CONTROL=1 takes the backup without --dataset.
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


def list_datasets(node):
    return {held["name"]: held for held in node.call("GET", "/v1/datasets")["datasets"] or []}


def wait_for_dataset(nodes, name):
    """Waits until all nodes are ready in the dataset, with equal heads."""
    def has_dataset_converged():
        statuses = [list_datasets(node).get(name, {}).get("status", {}) for node in nodes]
        return all(status.get("state") == "ready" for status in statuses) and len({status["heads_digest"] for status in statuses}) == 1
    wait_until(has_dataset_converged, 60, f"convergence of the dataset {name}")


KEY, VALUE = "orders/1", b"only for the north depot"

with set_up_phase():
    relay, = start_relays(1)
    data, backup_path = ["--data", relay.data_directory], f"{WORK_DIRECTORY}/backup.tar"
    describe_dataset("north", [relay])
    wait_for_dataset([relay], "north")
    relay.call("PUT", f"/v1/datasets/north/kv/{KEY}", VALUE)

exit_code, output = try_cli("backup", *data, *([] if IS_CONTROL else ["--dataset", "north"]), backup_path)
if exit_code == 0:
    wipe_node(relay)
    exit_code, output = try_cli("restore", *data, backup_path)
if exit_code != 0:
    print(f"refused: {output}")
    sys.exit(0)

with set_up_phase():
    relay.start()
    with open(f"{CA_DIRECTORY}/statements.pem", "rb") as statements:
        relay.call("POST", "/v1/statements", statements.read())
    tablet = Node("van-without-grant", peers=[relay])


def read_north():
    return relay.send("GET", f"/v1/datasets/north/kv/{KEY}")[:2]


if poll_until(lambda: read_north() == (200, VALUE), 20) is None:
    for name, held in list_datasets(relay).items():
        if held["status"]["state"] != "ready":
            log_message(name, "is", held["status"]["state"], "; force-ready:", relay.send("POST", f"/v1/datasets/{name}/force-ready")[:2])
is_leaked = poll_until(lambda: tablet.send("GET", f"/v1/kv/{KEY}")[:2] == (200, VALUE), 10) is not None
status = read_north()[0]
print(f"observed status {status} for the order in north, expected 200; the tablet without a grant reads it in default: {is_leaked}, expected False")
sys.exit(1 if is_leaked or status != 200 else 0)
