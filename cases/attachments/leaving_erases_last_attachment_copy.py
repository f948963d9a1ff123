#!/usr/bin/env python3
"""A tablet uploads 5 photos to the only relay of "north", and goes offline with them in its cache. The relay loses its disk, and is restored
from the backup of the night before. The tablet is moved to "south", and returns.

Expected: the relay serves the photos. It takes what tablets have in their caches (docs/attachments.md), and leaving loses no write
(docs/datasets.md). TEST_CONTROL=1 does not move the tablet.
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


PHOTOS = {f"orders/{number}/photo.jpg": os.urandom(100_000) for number in range(5)}
ROOT, BACKUP_PATH = "/v1/datasets/north", f"{WORK_DIRECTORY}/backup.tar"

with set_up_phase():
    relay, = start_relays(1)
    for name in ("north", "south"):
        describe_dataset(name, [relay])
    tablet = Node("van-1", peers=[relay])
    grant_datasets(relay, tablet.name, "--write", "north")
    wait_for_dataset([relay, tablet], "north")
    run_cli("backup", "--data", relay.data_directory, BACKUP_PATH)
    for key, content in PHOTOS.items():
        tablet.call("PUT", f"{ROOT}/attachments/{key}?wait=relay", content)
    run_cli("status", "--data", tablet.data_directory, "--until-current")
    stop_node(tablet)
    wipe_node(relay)
    run_cli("restore", "--data", relay.data_directory, BACKUP_PATH)
    relay.start()
    for name in list_datasets(relay):
        run_cli("force-ready", "--data", relay.data_directory, "--dataset", name)
    grant_datasets(relay, tablet.name, "--write", "south", *(["--write", "north"] if IS_CONTROL else []))
    tablet.start()
    wait_until(lambda: all(relay.send("GET", f"{ROOT}/kv/{key}")[0] == 200 for key in PHOTOS), 60, "the upload of the references")

unreadable, deadline = list(PHOTOS), time.monotonic() + 30
while unreadable and time.monotonic() < deadline:
    unreadable = [key for key in unreadable if relay.send("GET", f"{ROOT}/attachments/{key}")[:2] != (200, PHOTOS[key])]
print(f"the tablet holds {list(list_datasets(tablet))}; observed {len(unreadable)} of {len(PHOTOS)} photos unavailable, expected 0")
sys.exit(1 if unreadable else 0)
