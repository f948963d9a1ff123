#!/usr/bin/env python3
"""One bit in each copy of a photo that is not yet uploaded flips on an offline tablet, which is then moved from "north" to "south". The operator does what
docs/attachments.md says about a damaged pinned file, and deletes the key that refers to it: on the tablet if it may, and on the relay.

Expected: within 60 s the tablet has left "north", and "status --until-current" succeeds on it.
TEST_CONTROL=1 deletes the key before the move.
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


PHOTO, KEY = os.urandom(300_000), "orders/1/fan.jpg"


def delete_key():
    statuses = [node.send("DELETE", f"/v1/datasets/north/kv/{KEY}")[0] for node in (tablet, relay)]
    log_message("the deletes on the tablet and the relay returned", statuses)


with set_up_phase():
    relay, = start_relays(1)
    for name in ("north", "south"):
        describe_dataset(name, [relay])
    tablet = Node("van-1", peers=[relay])
    grant_datasets(relay, tablet.name, "--write", "north")
    wait_for_dataset([relay, tablet], "north")
    tablet.call("PUT", "/v1/sync-mode", b'{"mode":"off"}')
    tablet.call("PUT", f"/v1/datasets/north/attachments/{KEY}", PHOTO)
    # An intact second copy would repair the pinned one.
    for path in glob.glob(f"{tablet.data_directory}/datasets/north/**/*-{len(PHOTO)}", recursive=True):
        with open(path, "r+b") as file:
            os.pwrite(file.fileno(), bytes([PHOTO[70_000] ^ 1]), 70_000)
    if IS_CONTROL:
        delete_key()
    grant_datasets(relay, tablet.name, "--write", "south")
    tablet.call("PUT", "/v1/sync-mode", b'{"mode":"full"}')
    if not IS_CONTROL:
        wait_until(lambda: list_datasets(tablet)["north"]["status"]["damaged_attachments"] == 1, 30, "the detection of the damage")
        wait_until(lambda: list_datasets(tablet)["north"]["access"] == "leaving", 30, "the arrival of the grant")
        delete_key()

poll_until(lambda: "north" not in list_datasets(tablet), 60)
north = list_datasets(tablet).get("north")
print(f"observed north as {north and (north['access'], north['status']['health'])}, expected None")
sys.exit(1 if north else 0)
